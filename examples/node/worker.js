// A worker that pays for each trip once. A job is a trip's stops, with commas between them.
"use strict";

const { EDQUOT, EINVAL } = require("node:os").constants.errno;
const perdure = require("./perdure.node");

const CENTS_FOR_A_LEG = 250n;

function call(handle, code, numbers, ...strings) {
  return perdure.call(handle, code, numbers, strings.map((text) => Buffer.from(text)));
}

const trips = call(perdure.attach("queue-0"), perdure.OPEN_QUEUE, [], "trips").opened;
const ledger = perdure.attach("ledger-0");
for (;;) { // No retries, no request IDs, no recovery code.
  perdure.upgradePoint();
  const { numbers: [id, deliveries], strings: [stops] } = call(trips, perdure.TAKE_WAIT, []);
  const taken = [id, 0n, deliveries];

  const cents = BigInt(stops.toString().split(",").length - 1) * CENTS_FOR_A_LEG;
  let paid;
  try {
    paid = call(ledger, perdure.TRANSFER, [cents], "customer", "carrier", `trip ${id}`);
  } catch (refusal) {
    if (refusal.errno !== EDQUOT && refusal.errno !== EINVAL) throw refusal;
    call(trips, perdure.SET_ASIDE, taken, refusal.message);
    continue;
  }
  call(trips, perdure.ACK, taken, `entry ${paid.numbers[0]}`);
}

#!/usr/bin/python3
"""The link fails between the gateway's rack and one other, whose node leads the tokens' shard. That
shard keeps its leader, so `token revoke` succeeds at once. A client goes on paying with the revoked
token. The manual excuses only a shard with no leader. Right: no transfer is made more than a second
after the command has returned. CONTROL=1 cuts no link."""

import os
import time

from gateway_machines import (
    CONTROL,
    Client,
    cut,
    machine_of,
    machines,
    need,
    perdure,
    primary,
    say,
    start,
    state,
    status,
    token,
    verdict,
)

machines()
start("tokens", ["/bin/sleep", "1000"])  # It has the same shard as the tokens.
if state("tokens")["node"] == "node-3":
    perdure("drain", "node-3", "--yes", timeout=90)
leader = state("tokens")["node"]
ledger = "ledger-0" if primary("ledger-0") != leader else "ledger-1"
need(
    leader not in ("node-3", primary(ledger)), "the tokens' shard is with the gateway or the ledger"
)
perdure("ledger", "open", "firm", 10**9, "--server", ledger)
perdure("ledger", "open", "carrier", "--server", ledger)
leaked, good = (Client(token(name, "--grant", ledger)) for name in ("leaked", "good"))


def pay(client):
    return client.post(
        f"/v1/ledgers/{ledger}/transfers",
        os.urandom(8).hex(),
        {"from": "firm", "to": "carrier", "cents": 1},
    )


need(pay(leaked).status == 201, "the token never worked")
if not CONTROL:
    cut(3, machine_of(leader))
time.sleep(2)
perdure("token", "revoke", "leaked")
revoked, late = time.monotonic(), []
say("revoked")
while (sent := time.monotonic() - revoked) < 75 and (answer := pay(leaked)).status not in (
    401,
    503,
):
    if answer.status == 201 and sent > 1:
        late.append(sent)
    time.sleep(0.2)
say(
    f"after {sent:.1f} s: {answer}; a good token gets {pay(good)}; the shard's leader was {leader} and is {state('tokens')['node']}"
)
say("problems:", [one["headline"] for one in status()["problems"]])
verdict(
    not late,
    f"{len(late)} transfers were made with the revoked token after its second was up, the last after {max(late, default=0):.0f} s",
)

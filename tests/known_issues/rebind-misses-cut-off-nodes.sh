#!/bin/bash
# The nodes and a ledger are cut off from the operator's machine, which has the names replica. There the ledger is
# rebound to a copy of its folder. Right: the rebind fails, or no process is told of a payment on the old volume after it.
LAYOUT=("node-0 ledger-0 etcd-0" "node-1 coordinator-0" node-2 node-3 "names-0 etcd-1" etcd-2)
. "$(dirname "$0")/machines.sh"
make_machines
up_all && within 30 settled || die up
"$P" ledger open firm 1000000 && "$P" ledger open carrier || die accounts
python payer "
import perdure, time
ledger = perdure.Ledger.open('ledger-0')
while True:
    ledger.transfer('firm', 'carrier', 1)
    print('paid')
    time.sleep(0.2)"
paid() { "$P" logs payer | grep -c paid; }
has_paid() { [ "$(paid)" -gt 0 ]; }
within 20 has_paid || die "the payer"
ledger=$(part_pid 0 ledger-0)
kill -STOP "$ledger" && cp -a "$PERDURE_DIR/m0/ledger-0" "$PERDURE_DIR/m4/" && kill -CONT "$ledger" || die copy
ip link add far type bridge && ip link set far up && ip link set v4 master far && ip link set v5 master far || die "the cut"
LAYOUT[0]="node-0 etcd-0" LAYOUT[4]+=" ledger-0"
describe_site
within 90 on 4 "$P" server rebind ledger-0 || exit 0
before=$(paid)
sleep 3
after=$(paid)
[ "$after" -le $((before + 1)) ] || wrong "$((after - before)) payments were confirmed on the old volume after the rebind"
exit $bad

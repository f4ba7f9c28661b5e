#!/bin/bash
# Two nodes of five freeze, with a ledger. Its folder is copied and admitted, and a command empties an account there.
# Of the three nodes that know, one loses its disk and two stay away, as does the name service. The frozen
# machines wake. No process may pay from that account again. CONTROL=1: the node keeps its disk.
# The last two machines are spare.
LAYOUT=(node-0 node-1 node-2 "node-3 ledger-0" node-4 "names-0 coordinator-0 etcd-0" queue-0 storage-0)
SHARDS=10
. "$(dirname "$0")/machines.sh"
make_machines
up_all && within 30 settled || die up
"$P" ledger open firm 100 && "$P" ledger open carrier || die accounts
python pay 'import perdure, time
ledger = perdure.Ledger.open("ledger-0")
print("ready", ledger.balance("firm"))
time.sleep(8)
print("paid", ledger.transfer("firm", "carrier", 1))' --count 20
said() { for i in $(seq 0 19); do timeout 3 "$P" logs pay-$i 2>/dev/null & done | grep -c "$1"; }
are_ready() { [ "$(said ready)" = 20 ]; }
within 6 are_ready || die "the payers"
frozen="$(all_on 2) $(all_on 3)"
kill -STOP $frozen; ip link set v2 down; ip link set v3 down
cp -a "$PERDURE_DIR/m3/ledger-0" "$PERDURE_DIR/m6/" || die copy
LAYOUT[3]=node-3 LAYOUT[6]+=" ledger-0"
describe_site
on 6 "$P" up --only ledger-0 >up6 2>&1 & # It waits for the shards, some of which have no quorum.
sleep 2
timeout 10 "$P" ledger transfer firm carrier 100 || die "the first payment"
for n in 0 1 4 5; do ip link set v$n down; done
lost=$(part_pid 0 node-0)
kill -9 $lost; gone $lost
# The spare machine takes node-0's address, as after a reboot: the old one's sockets would still deliver the fence.
on 7 ip link set eth0 address "$(on 0 ip -br link show eth0 | awk '{ print $3 }')" &&
  on 7 ip addr flush eth0 && on 7 ip addr add 10.9.0.10/24 dev eth0 || die "the spare machine"
[ -n "${CONTROL:-}" ] || rm -r "$PERDURE_DIR/m0/node-0"
on 7 "$P" up --only node-0 >up0 2>&1 &
kill -CONT $frozen; ip link set v2 up; ip link set v3 up
sleep 12
paid=$(said paid)
[ $paid = 0 ] || wrong "$paid more payments from the emptied account were confirmed"
exit $bad

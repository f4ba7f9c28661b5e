#!/bin/bash
# A ledger hangs with a command's payment in its socket, and their machine freezes. The folder is copied and admitted
# elsewhere, and nobody calls it. The machine wakes. The copy must start again. CONTROL=1: the command is killed first.
LAYOUT=("node-0 names-0 coordinator-0 etcd-0" "node-1 etcd-1" "node-2 etcd-2" node-3 ledger-0)
. "$(dirname "$0")/machines.sh"
make_machines
up_all && within 30 settled || die up
"$P" ledger open firm 100 && "$P" ledger open carrier || die accounts
ledger=$(part_pid 4 ledger-0)
# The command attaches, and waits for a node. It sends its payment once the ledger has hung.
nodes=$(for n in 0 1 2 3; do part_pid $n node-$n; done)
kill -STOP $nodes
nsenter -t "${holder[4]}" -n "$P" ledger transfer firm carrier 1 &
command=$!
sleep 0.4; kill -STOP $ledger; kill -CONT $nodes; sleep 0.5
kill -STOP $command; ip link set v4 down
cp -a "$PERDURE_DIR/m4/ledger-0" "$PERDURE_DIR/m2/" || die copy
LAYOUT[2]+=" ledger-0" LAYOUT[4]=queue-0
describe_site
on 2 "$P" up --only ledger-0 || die "the copy"
sleep 2
[ -z "${CONTROL:-}" ] || kill -9 $command
kill -CONT $ledger $command; sleep 0.3; ip link set v4 up
sleep 6
on 2 "$P" down --only ledger-0
on 2 "$P" up --only ledger-0 || wrong "the copy is condemned"
exit $bad

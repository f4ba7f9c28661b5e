#!/bin/bash
# A firewall that rejects cuts off a machine with a ledger and a names replica. A copy of the ledger is admitted
# elsewhere, and pays. A command on the first machine must not show the old balance. CONTROL=1: the firewall drops.
LAYOUT=("node-0 names-0 coordinator-0 etcd-0" "node-1 names-1 etcd-1" "node-2 etcd-2" "node-3 names-2 ledger-0")
. "$(dirname "$0")/machines.sh"
make_machines
up_all && within 30 settled || die up
"$P" ledger open firm 100 && "$P" ledger open carrier || die accounts
verdict=${CONTROL:+drop}
on 3 nft "add table ip cut
  add chain ip cut in { type filter hook input priority 0; }
  add chain ip cut out { type filter hook output priority 0; }
  add rule ip cut in iif eth0 meta l4proto tcp ${verdict:-reject}
  add rule ip cut out oif eth0 meta l4proto tcp ${verdict:-reject}" || die "the firewall"
ledger=$(part_pid 3 ledger-0)
kill -STOP "$ledger" && cp -a "$PERDURE_DIR/m3/ledger-0" "$PERDURE_DIR/m2/" && kill -CONT "$ledger" || die copy
LAYOUT[2]+=" ledger-0" LAYOUT[3]="node-3 names-2"
describe_site
on 2 "$P" up --only ledger-0 && on 2 "$P" ledger transfer firm carrier 5 || die "the copy"
if balance=$(on 3 "$P" ledger balance firm 2>/dev/null) && [ "$balance" != 95 ]; then
  wrong "the balance is $balance, with status 0"
fi
exit $bad

#!/bin/bash
# A machine with a ledger and a names replica is cut off, and a lease runs out there. A copy of the ledger is admitted
# elsewhere, and pays. The old machine is switched off. After a power cut of the rest it is the first to be back, without
# its ledger, and the copy starts before the other replica. The copy has every confirmed write, and must serve.
# CONTROL=1: no lease runs out.
LAYOUT=("node-0 names-0 coordinator-0 etcd-0" "node-1 etcd-1" "node-2 etcd-2" node-3 "ledger-0 names-1")
. "$(dirname "$0")/machines.sh"
make_machines
up_all && within 30 settled || die up
"$P" ledger open firm 100 && "$P" ledger open carrier || die accounts
term=6
[ -z "${CONTROL:-}" ] || term=600
python holder "
import perdure, time
lease = perdure.Lease.acquire(perdure.Ledger.open('ledger-0').handle, 'payroll', $term)
print('held')
time.sleep(1000)"
holds() { "$P" logs holder 2>&1 | grep -q held; }
within 20 holds || die "the lease: $("$P" logs holder 2>&1)"
ledger=$(part_pid 4 ledger-0)
ip link set v4 down
kill -STOP $ledger
cp -a "$PERDURE_DIR/m4/ledger-0" "$PERDURE_DIR/m2/" || die copy
kill -CONT $ledger
sleep 10
kill -9 $(all_on 4 | grep -vx ${holder[4]})
LAYOUT[2]+=" ledger-0" LAYOUT[4]=names-1
describe_site
on 2 "$P" up --only ledger-0 || die "the copy"
"$P" ledger transfer firm carrier 7 || die "a payment on the copy"

for n in 0 1 2 3; do kill -9 $(all_on $n | grep -vx ${holder[n]}) 2>/dev/null; done
ip link set v4 up
for n in 4 2 1 3 0; do
  on $n "$P" up --machine m$n >"up$n" 2>&1 &
  sleep 1.5
done
wait
on 2 "$P" up --only ledger-0
[ "$("$P" ledger balance carrier)" = 7 ] || wrong "the only folder with the payment is refused"
exit $bad

#!/bin/bash
# The key is rotated while the site is stopped. Its next start must not wait for etcd, which is away.
. "$(dirname "$0")/case.sh"

"$P" up --nodes 3 >/dev/null && "$P" ledger open a 1 && sleep 2 && "$P" down >/dev/null || die up
for step in add use retire; do "$P" key $step >/dev/null || die "key $step"; done
start=$SECONDS
"$P" up --except etcd-0 --except etcd-1 >/dev/null
timeout 60 "$P" ledger balance a || die balance
[ $((SECONDS - start)) -lt 12 ] || wrong "the start took $((SECONDS - start)) s"
exit $bad

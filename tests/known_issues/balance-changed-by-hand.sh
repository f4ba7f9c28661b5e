#!/bin/bash
# Somebody changes a balance in a ledger's PostgreSQL tables. The ledger must then give the stored
# balance or an error, and not the one that it remembers.
. "$(dirname "$0")/postgres.sh"
. "$(dirname "$0")/case.sh"

start_postgres 127.0.0.1
"$P" up --postgres $url >/dev/null && "$P" ledger open firm 1000 && "$P" ledger balance firm || die up
sql books -c 'UPDATE ledger_0.accounts SET balance = 700' || die "the change"
told=$(timeout 20 "$P" ledger balance firm)
[ "$told" != 1000 ] || wrong "the ledger says 1000, and its table holds 700"
exit $bad

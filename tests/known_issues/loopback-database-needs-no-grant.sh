#!/bin/bash
# A ledger's PostgreSQL listens on the node's loopback, and asks for no password. A program that has
# been granted no server must not be able to change a balance there.
. "$(dirname "$0")/postgres.sh"
. "$(dirname "$0")/case.sh"

start_postgres 127.0.0.1
"$P" up --postgres $url >/dev/null && "$P" ledger open firm 1000 || die up
timeout 60 "$P" run -- "$bin/psql" $url -c 'UPDATE ledger_0.accounts SET balance = 700' </dev/null
[ "$(sql books -c 'SELECT balance FROM ledger_0.accounts')" = 1000 ] || wrong "the balance changed"
exit $bad

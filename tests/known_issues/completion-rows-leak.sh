#!/bin/bash
# Processes write and close files on a mount through three crashes, and then sleep. Their server
# must then hold a record for each handle that is still open, and no more. CONTROL=1 has no crash.
. "$(dirname "$0")/case.sh"

"$P" up >/dev/null && chmod 777 "$PERDURE_DIR/storage-0/files" || die up
"$P" run -d --name writer --count 8 --mount /m=storage-0 --checkpoint-every 0.1 -- \
  sh -c 'until [ -e /m/stop ]; do echo line > /m/$$; done; echo idle; sleep 1000' || die run
for _ in 1 2 3; do
  sleep 1
  [ -n "${CONTROL:-}" ] || crash
  "$P" up >/dev/null || die "up again"
done
"$P" storage put - /stop </dev/null || die put
are_idle() { for n in {0..7}; do "$P" logs writer-$n | grep -q idle || return; done; }
within 30 are_idle || die "they go on writing"
sleep 10
"$P" down >/dev/null || die down
rows=$(sqlite3 "$PERDURE_DIR/storage-0/server.db" 'SELECT count(*) FROM kit_completions') || die sqlite3
[ "$rows" -le 8 ] || wrong "$rows records of calls are left, for 8 open handles"
exit $bad

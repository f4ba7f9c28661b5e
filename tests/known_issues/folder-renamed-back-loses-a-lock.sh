#!/bin/bash
# A program holds a lock on a mount. The host renames the lock's folder, and later renames it back, just before the
# storage server is killed. Nobody else wants the lock, so its holder must carry on. CONTROL=1 renames nothing.
. "$(dirname "$0")/case.sh"

files=$PERDURE_DIR/storage-0/files
"$P" up >/dev/null || die up
"$P" run -d --name holder --mount /m=storage-0 --workdir /m -- sh -ec 'mkdir locks; exec 9>locks/lock; flock 9
  echo ready; until [ -e go ]; do sleep 0.1; done; echo done >result' </dev/null >/dev/null || die run
is_ready() { "$P" logs holder | grep -q ready; }
within 30 is_ready || die ready
server=$(pid_of storage-0)
[ -n "${CONTROL:-}" ] || mv "$files/locks" "$files/aside" || die rename
sleep 3
kill -STOP $server # So that it has no time to see the second rename.
[ -n "${CONTROL:-}" ] || mv "$files/aside" "$files/locks" || die "the rename back"
kill -9 $server
gone $server
{ "$P" up && "$P" storage put - /go </dev/null; } >/dev/null || die restart
timeout 10 "$P" wait holder || wrong "the holder failed: $(grep loses "$PERDURE_DIR/storage-0/log")"
exit $bad

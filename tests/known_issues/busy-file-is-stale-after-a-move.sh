#!/bin/bash
# A program writes to a file in bursts. Its storage server is killed, and its folder moved with `cp -a`, 50 times. The
# program must go on. Only some runs show the bug. CONTROL=1 moves nothing.
. "$(dirname "$0")/case.sh"

server=$PERDURE_DIR/storage-0
"$P" up --nodes 1 --storage 1 >/dev/null || die up
"$P" run --detach --name writer --mount /m=storage-0 -- /usr/bin/python3 -c '
import os
file = os.open("/m/log", os.O_RDWR | os.O_CREAT)
while True:
    for _ in range(30): os.write(file, b"y" * 50)
    os.pwrite(file, b"x" * 8000, max(0, os.lseek(file, 0, os.SEEK_CUR) - 5000))' >/dev/null || die run
within 30 test -s "$server/files/log" || die "the first write"
for round in {1..50}; do
  pid=$(pid_of storage-0)
  sleep 0.2
  kill -9 "$pid"
  gone "$pid"
  times=$(cd "$server" && stat -c '%n %.6Y' files/log applied server.db-redo | xargs)
  [ -n "${CONTROL:-}" ] || { cp -a "$server" moved && rm -r "$server" && mv moved "$server"; } || die move
  "$P" up >/dev/null || die "the restart"
  if grep -q 'handles are stale' "$server/log" && within 20 sh -c "'$P' logs writer 2>&1 | grep -q Stale"; then
    wrong "in round $round the writer got ESTALE. $times"
    break
  fi
done
exit $bad

#!/bin/bash
# A program holds a lock on a mount and counts in a file two folders down. While its server is away,
# the host does something that leaves that file alone. The program must carry on.
# It copies a new file into the folder above with `cp -a`. HOW=down stops the site cleanly, and CONTROL=1 copies nothing.
# shellcheck source=case.sh
. "$(dirname "$0")/case.sh"

files=$PERDURE_DIR/storage-0/files
mkdir -m 777 extras && touch extras/notes
"$P" up >/dev/null || die up
"$P" run -d --name holder --mount /m=storage-0 --workdir /m -- /usr/bin/python3 -uc '
import fcntl, os, time
os.makedirs("app/data")
lock = open("app/lock", "w")
fcntl.flock(lock, fcntl.LOCK_EX)
with open("app/data/count", "w") as count:
    count.write("1")
print("ready")
while not os.path.exists("go"):
    time.sleep(0.05)
with open("app/data/count", "w") as count:
    count.write("2")' >/dev/null || die run
is_ready() { "$P" logs holder | grep -q ready; }
within 30 is_ready || die "the holder"
sleep 3
if [ "${HOW:-crash}" = down ]; then "$P" down >/dev/null; else crash; fi
sleep 1
[ -n "${CONTROL:-}" ] || cp -a extras/. "$files/app/" || die "the copy"
sleep 1
"$P" up >/dev/null && touch "$files/go" || die "the restart"
timeout 30 "$P" wait holder >/dev/null 2>&1 || wrong "$("$P" logs holder 2>&1 | grep Error | tail -n 1)"
exit $bad

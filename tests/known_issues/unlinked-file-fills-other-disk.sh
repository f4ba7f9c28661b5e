#!/bin/bash
# A storage server serves a large disk, and has its own folder on a small one. A program's scratch
# file, whose name it has removed, must have the room of the large disk. Needs root.
[ -n "${IN_NS:-}" ] || IN_NS=1 exec unshare -m --propagation private "$0" "$@"
. "$(dirname "$0")/case.sh"

folder=$PERDURE_DIR/storage-0
mkdir -p "$folder" "$W/m"
mounts+=("$folder" "$W/m")
mount -t tmpfs -o size=256m,mode=700 none "$folder" || die mount
mount -t tmpfs -o size=800m,mode=777 none "$W/m" && chmod 755 "$W" || die mount
"$P" up --except storage-0 >/dev/null && "$P" down >/dev/null || die up
printf '\n[roots]\nstorage-0 = "%s"\n' "$W/m" >>"$PERDURE_DIR/site.toml"
"$P" up >/dev/null || die up
timeout 150 "$P" run --mount /m=storage-0 -- /usr/bin/python3 -c '
import os, tempfile
with tempfile.TemporaryFile(dir="/m") as scratch:
    for _ in range(300):
        scratch.write(bytes(1 << 20)); scratch.flush(); os.fsync(scratch.fileno())' </dev/null ||
  wrong "the program failed, though the disk that it writes to has room"
exit $bad

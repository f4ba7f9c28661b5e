#!/bin/bash
# On a full disk a program writes a short copy and flushes it. With the copy still open, its child
# removes the original. As on Linux, the original must stay. With SIZE=4096 it does. Needs root.
[ -n "${IN_NS:-}" ] || IN_NS=1 exec unshare -m --propagation private "$0" "$@"
. "$(dirname "$0")/case.sh"

disk=$W/disk
chmod 755 "$W" && mkdir "$disk" && mount -t tmpfs -o size=1M,mode=777 none "$disk" || die mount
mounts+=("$disk")
"$P" up --except storage-0 >/dev/null && "$P" down >/dev/null || die up
printf '\n[roots]\nstorage-0 = "%s"\n' "$disk" >>"$PERDURE_DIR/site.toml"
"$P" up >/dev/null || die up
head -c "${SIZE:-100}" /dev/urandom >"$disk/old" && install -m 666 /dev/null "$disk/new" || die files
cat /dev/zero >"$disk/fill" 2>/dev/null
timeout 60 "$P" run --mount /m=storage-0 -- /usr/bin/python3 -c '
import subprocess
with open("/m/new", "wb") as copy:
    copy.write(open("/m/old", "rb").read())
    copy.flush()
    subprocess.run(["rm", "/m/old"])' </dev/null 2>&1 | tee out
grep -q 'No space left' out || die "the write did not fail"
[ -s "$disk/old" ] || [ -s "$disk/new" ] || wrong "the original is gone, and the copy is empty"
exit $bad

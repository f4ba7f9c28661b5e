#!/bin/bash
# A program holds a shared lock on a host's file. It is paused and resumed, with no fault. The host then adds a file
# to a folder, and one to its parent. The program goes into that folder for the first time, and must be able to read
# an unchanged file there. CONTROL=1 has no pause.
# Needs root. Its mount is in a private mount namespace.
[ -n "${IN_NS:-}" ] || IN_NS=1 exec unshare -m --propagation private "$0" "$@"
. "$(dirname "$0")/case.sh"

# Programs do not see the host's temporary folders.
mount -t tmpfs -o mode=755 tmpfs /mnt && cd /mnt || die mount
mkdir current && echo 1 | tee lock index >current/b && "$P" up >/dev/null || die up
sleep 2
"$P" run -d --name reader --mount /m=storage-0 -- flock -s "$PWD/lock" sh -ec \
  "cat $PWD/index; until [ -e /m/go ]; do sleep 0.1; done; cat $PWD/current/b" </dev/null >/dev/null || die run
is_ready() { "$P" logs reader | grep -q 1; }
within 30 is_ready || die ready
[ -n "${CONTROL:-}" ] || "$P" pause reader >/dev/null || die pause
[ -n "${CONTROL:-}" ] || "$P" resume -d reader >/dev/null || die resume
touch new current/new
"$P" storage put - /go </dev/null || die go
timeout 20 "$P" wait reader || wrong "$("$P" logs reader 2>&1 | tail -n 1)"
exit $bad

#!/bin/bash
# A program holds a shared lock on a host's file, and reads an index. It is paused, with no fault. A writer of
# the host takes the lock if it can, renames another version to `current`, and adds a file to it. The program then
# goes into `current` for the first time. It must get the index's version, or an error. CONTROL=1 has no pause.
# Needs root. Its mount is in a private mount namespace.
[ -n "${IN_NS:-}" ] || IN_NS=1 exec unshare -m --propagation private "$0" "$@"
. "$(dirname "$0")/case.sh"

# Programs do not see the host's temporary folders.
mount -t tmpfs -o mode=755 tmpfs /mnt && cd /mnt || die mount
echo 1 >lock && mkdir 1 2 && "$P" up >/dev/null || die up
for version in 1 2; do echo $version >$version/b; done
mv 1 current && echo 1 >index
sleep 2
"$P" run -d --name reader --mount /m=storage-0 -- flock -s "$PWD/lock" sh -ec \
  "cat $PWD/index; until [ -e /m/go ]; do sleep 0.1; done; cat $PWD/current/b" </dev/null >/dev/null || die run
is_ready() { "$P" logs reader | grep -q 1; }
within 30 is_ready || die ready
[ -n "${CONTROL:-}" ] || "$P" pause reader >/dev/null || die pause
flock -w 2 lock sh -c 'mv current 1 && mv 2 current && touch current/new && echo 2 >index'
[ -n "${CONTROL:-}" ] || "$P" resume -d reader >/dev/null || die resume
"$P" storage put - /go </dev/null || die go
timeout 20 "$P" wait reader && "$P" logs reader | grep -q 2 && wrong "under one lock it read the index of version 1, and a file of version 2"
exit $bad

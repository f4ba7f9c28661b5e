#!/bin/bash
# A durable program holds a shared lock on a lock file of the host that has a line in it. The host
# must then not get the exclusive lock, unless the shared one was refused. CONTROL=1 has the file empty.
# Needs root. Its mount is in a private mount namespace.
[ -n "${IN_NS:-}" ] || IN_NS=1 exec unshare -m --propagation private "$0" "$@"
. "$(dirname "$0")/case.sh"

# Programs do not see the host's temporary folders.
mount -t tmpfs -o mode=755 tmpfs /mnt || die mount
touch /mnt/lock
[ -n "${CONTROL:-}" ] || echo 1234 > /mnt/lock
"$P" up >/dev/null || die up
"$P" run -d --name reader -- sh -c 'flock -s /mnt/lock sh -c "echo held; sleep 100" || echo refused' ||
  die run
has_said() { "$P" logs reader | grep -q "$1"; }
within 30 has_said 'held\|refused' || die "the reader says nothing"
if has_said held && flock -n /mnt/lock true; then wrong "both hold the lock"; fi
exit $bad

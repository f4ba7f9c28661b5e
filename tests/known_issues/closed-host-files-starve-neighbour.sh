#!/bin/bash
# On a node with 1,024 descriptors, four idle programs with a long checkpoint interval have each read
# and closed 200 host files. A fifth must be able to open 100 at once. CONTROL=1 has no idle ones.
# Needs root. Its mount is in a private mount namespace.
[ -n "${IN_NS:-}" ] || IN_NS=1 exec unshare -m --propagation private "$0" "$@"
. "$(dirname "$0")/case.sh"

# Programs do not see the host's temporary folders.
mount -t tmpfs -o mode=755 tmpfs /mnt || die mount
for number in {1..1000}; do echo "$number" > "/mnt/$number"; done
ulimit -n 1024
"$P" up >/dev/null || die up
has_read() { "$P" logs "$1" | grep -q closed; }
for first in 1 201 401 601; do
  [ -z "${CONTROL:-}" ] || break
  "$P" run -d --name "idle-$first" --checkpoint-every 600 -- bash -c \
    "for f in {$first..$((first + 199))}; do read x < /mnt/\$f; done; echo closed; sleep 100" || die run
  within 30 has_read "idle-$first" || die "idle-$first has not read its files"
done
timeout 30 "$P" run -- sh -c 'paste /mnt/9?? >/dev/null' ||
  wrong "it is refused for files that others have closed"
exit $bad

#!/bin/bash
# The Redis behind an idle queue server is killed. Right: within 12 s `status` lists a problem with that server.
# CONTROL=1 makes a call meanwhile. Needs root, for a network namespace of its own.
[ -n "${OWN_NETWORK:-}" ] || OWN_NETWORK=1 exec unshare --net "$0" "$@"
. "$(dirname "$0")/case.sh"
ip link set lo up || die loopback
redis-server --bind 127.0.0.1 --dir "$PWD" --appendonly yes --appendfsync always >/dev/null &
pids+=($!)
within 10 redis-cli ping >/dev/null 2>&1 || die redis
"$P" up --redis redis://127.0.0.1:6379/0 >/dev/null && "$P" queue enqueue jobs one >/dev/null || die up
sleep 2
kill -9 "${pids[0]}"
[ -z "${CONTROL:-}" ] || timeout 2 "$P" queue length jobs
is_listed() { "$P" status | grep -q -e '- queue-0: ' && "$P" status | grep -q ^Urgent; }
within 12 is_listed || wrong "$("$P" status | tail -n 1) $("$P" up)"
exit $bad

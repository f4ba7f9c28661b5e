#!/bin/bash
# A stopped site has its queues in Redis, with no token there or in its folder, as release 0.1.0 leaves them. Its folder
# is copied, and the copy is started and used. The original must still have its queue. CONTROL=1 keeps the tokens.
# Needs root, for a network namespace of its own.
[ -n "${OWN_NETWORK:-}" ] || OWN_NETWORK=1 exec unshare --net "$0" "$@"
. "$(dirname "$0")/case.sh"

ip link set lo up || die network
redis-server --bind 127.0.0.1 --appendonly yes --appendfsync always >redis.log &
pids+=($!)
within 10 redis-cli ping >/dev/null 2>&1 || die redis
{ "$P" up --nodes 1 --redis redis://127.0.0.1 && "$P" queue enqueue jobs --lines job && "$P" down; } >/dev/null || die up
if [ -z "${CONTROL:-}" ]; then
  rm "$PERDURE_DIR/queue-0/token" && [ "$(redis-cli hdel "$(redis-cli keys '*versions')" site)" = 1 ] || die tokens
fi
copy=$W/site-copy
cp -a "$PERDURE_DIR" "$copy" || die copy
"$P" up --dir "$copy" >/dev/null && "$P" queue dequeue --dir "$copy" jobs
"$P" down --dir "$copy" >/dev/null || die "the copy's stop"
"$P" up >/dev/null && [ "$("$P" queue length jobs | cut -d " " -f 1)" = 1 ] || wrong "the copy has taken the original's database and its job"
exit $bad

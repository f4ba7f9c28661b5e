#!/bin/bash
# One of five nodes answers, but its disk has turned read-only. Its replicas must be made again on
# the other four, as a dead node's are. CONTROL=1 kills the node instead.
. "$(dirname "$0")/case.sh"

mkdir -p "$PERDURE_DIR/node-4"
truncate -s 2G disk && mkfs.ext4 -q disk && mount -o loop disk "$PERDURE_DIR/node-4" || die "the disk"
mounts+=("$PERDURE_DIR/node-4")
"$P" up --nodes 5 --racks 5 >/dev/null && "$P" down >/dev/null || die up
sed -i '/^repair_after_s/d; /^version/a repair_after_s = 2' "$PERDURE_DIR/site.toml"
"$P" up >/dev/null && "$P" run -d --name busy --count 40 -- sh -c 'while sleep 1; do date; done' || die run

is_left_out() {
  "$P" shard list --json | /usr/bin/python3 -c 'import json, sys
sys.exit("node-4" in json.dumps([shard["members"] for shard in json.load(sys.stdin)["shards"]]))'
}
! is_left_out || die "node-4 has no replicas"
if [ -n "${CONTROL:-}" ]; then
  kill -9 "$(pid_of node-4)"
else
  mount -o remount,abort "$PERDURE_DIR/node-4" || die "the failure"
fi
within 45 is_left_out || wrong "node-4 cannot write, and is still a member"
exit $bad

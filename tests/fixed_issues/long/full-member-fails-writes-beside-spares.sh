#!/bin/bash
# On six racks, one member of a storage server's shard is away and another's disk is full. Two
# members and both spares have room, so a write must not get ENOSPC. It needs root.
. "$(dirname "$0")/../lib/case.sh"

for n in 0 1 2 3 4 5; do
  mounts+=("$PERDURE_DIR/node-$n")
  mkdir -p "${mounts[n]}" && mount -t tmpfs -o size=128m,mode=700 tmpfs "${mounts[n]}" || die mount
done
"$P" up --nodes 6 --racks 6 --queue 0 --ledger 0 >/dev/null || die up
echo first | "$P" storage put - first || die put
read -r away full _ < <("$P" shard list --all --json | python3 -c '
import json, sys
shard = json.load(sys.stdin)["shards"][int(sys.argv[1])]
print(*(node for node in shard["members"] if node != shard["owner"]))' \
  "$("$P" status | awk '$2 == "storage-0" { print $1 }')") || die members
"$P" down --only "$away" >/dev/null || die down
cat /dev/zero >"$PERDURE_DIR/$full/filler" 2>/dev/null
sleep 3
head -c 1M /dev/urandom | timeout 60 "$P" storage put - second || wrong "the write fails"
exit $bad

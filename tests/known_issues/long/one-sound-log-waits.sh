#!/bin/bash
# Three of four nodes have damaged logs, and the fourth has all the data. The site must go on without
# `shard accept-loss`.
. "$(dirname "$0")/../lib/case.sh"

"$P" up --nodes 4 >/dev/null && "$P" run -- true </dev/null && "$P" down >/dev/null || die up
for file in "$PERDURE_DIR"/node-[123]/store/log-*; do
  dd if=/dev/zero of="$file" bs=512 count=1 conv=notrunc status=none || die dd
done
"$P" up --no-wait >/dev/null || die "up again"
timeout 45 "$P" run -- true </dev/null || wrong "nothing runs"
exit $bad

#!/bin/bash
# A node's clock was an hour ahead, and is right after a restart. `events -f` must show what happens
# next. The stored events are given the times that such a clock would have left. CONTROL=1 skips that.
. "$(dirname "$0")/case.sh"

"$P" up >/dev/null && "$P" run --name before -- true && "$P" down >/dev/null || die "the first start"
for file in "$PERDURE_DIR"/node-0/events/*; do
  [ -n "${CONTROL:-}" ] ||
    perl -i -pe 's/^1\t(\d+)/"1\t" . ($1 + 3600_000_000_000)/e' "$file" || die "the times"
done
"$P" up >/dev/null || die "the second start"
"$P" events -f >followed &
pids+=($!)
within 30 grep -q before followed || die "the follower shows nothing"
"$P" run --name afterwards -- true || die run
within 10 grep -q afterwards followed || wrong "the follower missed a process's start and exit"
exit $bad

#!/bin/bash
# One node of three is away, and another restarts on its own disk. The site must go on without
# `shard vouch`.
. "$(dirname "$0")/../lib/case.sh"

"$P" up --nodes 3 >/dev/null && "$P" down --only node-2 >/dev/null || die up
timeout 60 "$P" run -- true </dev/null || die "two nodes run nothing"
"$P" down --only node-1 >/dev/null && "$P" up --only node-1 >/dev/null || die restart
timeout 45 "$P" run -- true </dev/null || wrong "nothing runs"
exit $bad

#!/bin/bash
# A site's only node was stopped cleanly, and has lost only its `last-log` file. It must start.
. "$(dirname "$0")/../lib/case.sh"

"$P" up >/dev/null && "$P" run -- true </dev/null && "$P" down >/dev/null || die up
rm "$PERDURE_DIR"/node-0/store/last-log-0 || die rm
"$P" up >/dev/null || wrong "the node is refused"
exit $bad

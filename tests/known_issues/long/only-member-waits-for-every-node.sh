#!/bin/bash
# A node has been retired and stopped, but is still in site.toml. The other, which is now the only
# member of every shard, must run again after a restart.
. "$(dirname "$0")/../lib/case.sh"

"$P" up --nodes 2 >/dev/null && "$P" node retire node-1 --yes >/dev/null || die retire
"$P" down --only 'node-*' >/dev/null && "$P" up --only node-0 >/dev/null || die restart
timeout 45 "$P" run -- true </dev/null || wrong "nothing runs"
exit $bad

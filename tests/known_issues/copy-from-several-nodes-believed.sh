#!/bin/bash
# A site of two nodes retires one, and the other's folder is copied. More is written. The retired
# node is taken out of site.toml, and the old copy is put back. The node must refuse it, or have
# every confirmed line. CONTROL=1 starts the site once with one node before the copy is put back.
. "$(dirname "$0")/case.sh"

settled() { "$P" shard list >shards && ! tail -n +2 shards | grep -qv ' ok$'; }

"$P" up --nodes 2 --only names-0 >/dev/null && "$P" up >/dev/null && within 30 settled || die up
timeout 90 "$P" node retire node-1 --yes >/dev/null && "$P" down >/dev/null || die retire
cp -a "$PERDURE_DIR/node-0" copy || die copy
"$P" up >/dev/null && "$P" run --name payer -- bash -c 'echo paid >> /perdure/journal/paid' </dev/null || die run
[ "$("$P" journal payer paid)" = paid ] && "$P" down >/dev/null || die journal

sed -i -E 's/"node-1"(, )?//' "$PERDURE_DIR/site.toml"
[ -z "${CONTROL:-}" ] || { "$P" up >/dev/null && "$P" down >/dev/null; } || die "a start with one node"
rm -r "$PERDURE_DIR/node-0" && mv copy "$PERDURE_DIR/node-0" || die restore

"$P" up --timeout 15 || exit 0
[ "$("$P" journal payer paid)" = paid ] || wrong "the site is ready, and a confirmed line is gone"
exit $bad

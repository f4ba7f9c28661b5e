#!/bin/bash
# A site grows from one node to four, and a job runs. The first node then starts on a copy of its
# folder from before, while the others are away. It must wait for them, and not run a second job of
# that name. CONTROL=1 starts the others too.
. "$(dirname "$0")/case.sh"

toml=$PERDURE_DIR/site.toml
grown() { [ "$("$P" shard list | grep node-1 | grep node-2 | grep node-3 | grep -c ' ok$')" = "$shards" ]; }
pay() { timeout 20 "$P" run --name payer -- bash -c "echo $1 >> /perdure/journal/paid" </dev/null; }

"$P" up --nodes 4 --only names-0 >/dev/null && "$P" down >/dev/null && cp "$toml" four.toml || die "site.toml"
sed -i -E 's/"node-[123]"(, )?//g' "$toml"
"$P" up >/dev/null && shards=$("$P" shard list | grep -c ' ok$') && "$P" down >/dev/null || die "up with one node"
cp -a "$PERDURE_DIR/node-0" copy && cp four.toml "$toml" || die copy
"$P" up >/dev/null && within 90 grown || die "the site did not grow"
pay first && "$P" down >/dev/null || die run

rm -r "$PERDURE_DIR/node-0" && mv copy "$PERDURE_DIR/node-0" || die restore
only=()
for part in "$PERDURE_DIR"/{node-0,names-*,etcd-*,coordinator-*}; do
  [ -n "${CONTROL:-}" ] || [ ! -d "$part" ] || only+=(--only "${part##*/}")
done
"$P" up --no-wait "${only[@]}" >/dev/null || die "up on the old copy"
pay second
lines=$(timeout 15 "$P" journal payer paid)
[ "${lines:-first}" = first ] || wrong "the old disk is believed: the journal had 'first', and now has '$lines'"
exit $bad

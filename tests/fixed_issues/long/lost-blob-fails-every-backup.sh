#!/bin/bash
# One process's journal has no sound copy. The rest of the site must still get a backup.
. "$(dirname "$0")/../lib/case.sh"

"$P" up >/dev/null || die up
"$P" run --name old -- sh -c 'head -c 1M /dev/urandom >> /perdure/journal/j' </dev/null || die run
"$P" backup "$W/before" >/dev/null && "$P" down >/dev/null || die backup
shred --exact --iterations 1 "$PERDURE_DIR"/node-0/store/blobs-1.data || die shred
"$P" up >/dev/null || die "up again"
"$P" journal old j >/dev/null && die "the journal is sound"
"$P" backup "$W/after"
[ -e "$W/after/manifest" ] || wrong "there is no backup"
[ -e "$W/before/manifest" ] || die "a backup has no manifest"
exit $bad

#!/bin/bash
# A one-node site crashes. Its newest log file is lost, and `last-log-0` is zeroed. The node must
# refuse to start, or have every confirmed line. CONTROL=1 spares `last-log-0`.
. "$(dirname "$0")/case.sh"

"$P" up >/dev/null && "$P" run -- true </dev/null || die up
"$P" down >/dev/null && "$P" up >/dev/null || die "a restart, which begins a new log file"
"$P" run --name later -- bash -c 'echo paid >> /perdure/journal/paid' </dev/null || die run
[ "$("$P" journal later paid)" = paid ] || die journal
crash

store=$PERDURE_DIR/node-0/store
newest=$(for file in "$store"/log-*; do cmp -s -n 512 "$file" "$store/last-log-0" && echo "$file"; done)
[ -f "$newest" ] && rm "$newest" || die "no newest file"
[ -n "${CONTROL:-}" ] || dd if=/dev/zero of="$store/last-log-0" bs=512 count=1 conv=notrunc status=none || die dd

"$P" up --timeout 15 || exit 0
[ "$("$P" journal later paid)" = paid ] || wrong "the site is ready, and a confirmed line is gone"
exit $bad

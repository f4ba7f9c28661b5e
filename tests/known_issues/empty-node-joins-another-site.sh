#!/bin/bash
# One node starts with a folder of another site that has the same key, and one with an empty folder.
# Once the first has its own again, both must be this site's. CONTROL=1 keeps it its own throughout.
. "$(dirname "$0")/case.sh"

"$P" up --nodes 4 >/dev/null && "$P" down >/dev/null || die up
mkdir "$W/site2" && cp "$PERDURE_DIR/key" "$W/site2" || die key
"$P" up --nodes 4 --dir "$W/site2" >/dev/null && "$P" down --dir "$W/site2" >/dev/null ||
  die "the other site"
given=$W/site2/node-1
[ -z "${CONTROL:-}" ] || given=own
mv "$PERDURE_DIR/node-1" own && cp -a "$given" "$PERDURE_DIR/node-1" && rm -r "$PERDURE_DIR/node-2" ||
  die folders
"$P" up --only node-1 --only node-2 --no-wait >/dev/null || die "two nodes"
has_id() { compgen -G "$PERDURE_DIR/node-2/store/site-*" >/dev/null; }
within 5 has_id
"$P" down >/dev/null && rm -r "$PERDURE_DIR/node-1" && mv own "$PERDURE_DIR/node-1" &&
  "$P" up >/dev/null || die "its own folder"
is_whole() { ! "$P" status | grep -q 'short of a replica'; }
within 15 is_whole || wrong "node-2 stays out"
exit $bad

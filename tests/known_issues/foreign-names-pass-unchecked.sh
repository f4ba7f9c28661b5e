#!/bin/bash
# A names replica is given the table of an earlier site that had the same folder and key. Then it is given that table
# as release 0.1.0 leaves a site, with no mark and no node's table, while the control store cannot be read.
# Both times the site's own servers must still be admitted.
. "$(dirname "$0")/case.sh"

"$P" up >/dev/null && within 10 test -s "$PERDURE_DIR/node-0/names" && "$P" down >/dev/null || die "the earlier site"
cp "$PERDURE_DIR/names-0/"{cache,last-key} . || die copy
for case in same-place unmarked; do
  rm -r "$PERDURE_DIR"/{*-0,control} || die "the removal"
  "$P" up >/dev/null && "$P" ledger open a 1 && "$P" down >/dev/null || die up
  cp cache last-key "$PERDURE_DIR/names-0/" || die copy
  if [ $case = unmarked ]; then
    rm -f "$PERDURE_DIR"/{names-0/last-key,node-0/names}
    binding=$PERDURE_DIR/control/bindings/queue-0.item
    cp "$binding" sound && echo junk >"$binding" && "$P" up --only names-0 >/dev/null || die "the outage"
    within 10 grep -q "cannot be checked" "$PERDURE_DIR/names-0/log"
    cp sound "$binding"
  fi
  "$P" up --timeout 10 >/dev/null && timeout 5 "$P" ledger balance a || wrong "$case: a server is refused"
  "$P" down >/dev/null || die down
done
exit $bad

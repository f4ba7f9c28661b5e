#!/bin/bash
# A names replica is given another site's folder, while the control store has lost its bindings.
# The site's own servers must still be admitted.
. "$(dirname "$0")/case.sh"

other=(--dir "$W/site-other")
"$P" up "${other[@]}" >/dev/null && "$P" server retire "${other[@]}" ledger-0 --yes || die "the other"
sleep 1
"$P" down "${other[@]}" >/dev/null && "$P" up >/dev/null && "$P" ledger open a 1 || die up
"$P" down >/dev/null && cp "$W/site-other/names-0/"{cache,last-key} "$PERDURE_DIR/names-0/" || die copy
rm -r "$PERDURE_DIR/control/bindings" || die "the loss"
"$P" up --timeout 15 >/dev/null && timeout 10 "$P" ledger balance a || wrong "the ledger is refused"
exit $bad

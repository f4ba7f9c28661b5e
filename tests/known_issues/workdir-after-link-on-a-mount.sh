#!/bin/bash
# On a site that is not personal, `current` is a link on a mount to a folder of a release. So
# --workdir current/.. must be that release, or be refused. CONTROL=1 has env(1) enter it.
. "$(dirname "$0")/case.sh"

"$P" up >/dev/null || die up
run() { "$P" run --mount /m=storage-0 "$@" </dev/null; }
run -- sh -c 'mkdir -p /m/release/etc && ln -s release/etc /m/current' || die link
options=(--workdir /m/current/.. --)
[ -z "${CONTROL:-}" ] || options=(-- env -C /m/current/..)
folder=$(run "${options[@]}" pwd -P) || exit 0
[ "$folder" = /m/release ] || wrong "it works in $folder"
exit $bad

#!/bin/bash
# `current` is a link to a folder of a release, so current/../data is that release's. Right:
# --workdir names the folder that cd -P would, or is refused. CONTROL=1 has env(1) enter it.
. "$(dirname "$0")/case.sh"

unset PERDURE_DIR
export XDG_STATE_HOME=$W
ln -s perdure "$W/site"
mkdir -p data releases/2/{data,etc}
echo old >data/prices
echo new >releases/2/data/prices
ln -s releases/2/etc current
folder=$PWD/current/../data
[ "$(env -C "$folder" cat prices)" = new ] || die Linux
options=(--workdir "$folder" --)
[ -z "${CONTROL:-}" ] || options=(-- env -C "$folder")
said=$("$P" run "${options[@]}" cat prices </dev/null) || exit 0
[ "$said" = new ] || wrong "it read the $said folder's file"
exit $bad

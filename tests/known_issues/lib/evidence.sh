#!/usr/bin/env bash
# evidence.sh FOLDER [SITE]: copies the logs under FOLDER to $LOGS, with the status of each site
# there, or only of SITE. A script that has failed runs it before its sites go.
[ -n "${LOGS:-}" ] && mkdir -p "$LOGS" && cd "$1" || exit 0
find "${2:-.}" -maxdepth 5 -name site.toml -printf '%h\n' 2>/dev/null | {
  while read -r site; do
    for command in status ps "events -n 60"; do
      echo "$ perdure $command --dir $site"
      PERDURE_DIR=$site timeout 5 "$PERDURE" $command </dev/null
    done >"$LOGS/$(basename "$(realpath "$site")").status" 2>&1 &
  done
  find . -maxdepth 6 -type f \( -name log -o -name servers.log -o -name site.toml \) -size -16M \
    ! -path "*/files/*" -exec cp --parents -t "$LOGS" {} + 2>/dev/null
  wait
}

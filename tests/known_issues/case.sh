# shellcheck shell=bash disable=SC2034
# A temporary site and working folder, for the shell cases.
set -u
P=${PERDURE:?set PERDURE to the perdure binary}
W=$(mktemp -d "${WORK:-/var/tmp}/t.XXXXXX") || exit 2
export PERDURE_DIR=$W/site
bad=0
pids=()
mounts=()
wrong() {
  echo "WRONG: $*"
  bad=1
}
die() {
  echo "SET-UP FAILED: $*"
  exit 2
}
pid_of() { "$P" status | awk -v n="$1" '$1 == n && $2 == "running" { print $5 }'; }
gone() { for p; do while [ -e /proc/$p ] && ! grep -qs '^State:.Z' /proc/$p/status; do sleep 0.01; done; done; }
# within SECONDS COMMAND...: whether it succeeds by then.
within() {
  local end=$((SECONDS + $1))
  shift
  until "$@"; do
    [ $SECONDS -lt $end ] || return 1
    sleep 0.5
  done
}
crash() {
  local all
  all=$("$P" status | awk '$2 == "running" { print $5 }')
  kill -9 $all
  gone $all
}
finish() {
  cd /
  for s in "$W"/site*; do [ -f "$s/site.toml" ] && "$P" down --dir "$s" >/dev/null 2>&1; done
  for p in "${pids[@]}"; do
    kill -9 "$p" 2>/dev/null
    wait "$p" 2>/dev/null
  done
  for m in "${mounts[@]}"; do umount -l "$m" 2>/dev/null; done
  rm -rf --one-file-system "$W"
}
trap finish EXIT
mkdir "$W/work"
cd "$W/work" || die "the working folder"

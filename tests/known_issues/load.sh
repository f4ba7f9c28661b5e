# shellcheck shell=bash
# A temporary site that is killed at the end, for the cases under load.
set -u
P=${PERDURE:?set PERDURE to the perdure binary}
W=$(mktemp -d)
chmod 755 "$W"
export PERDURE_DIR=$W/site # TMPDIR on a tmpfs spares the disk
parts() { "$P" status --json 2>/dev/null | grep -o '"pid":[0-9]\+' | cut -d: -f2; }
finish() {
  local p
  p=$(parts)
  [ -z "$p" ] || kill -9 $p 2>/dev/null
  sleep 0.5
  [ -z "${MOUNTED:-}" ] || umount "$MOUNTED"
  rm -rf "$W"
}
trap finish EXIT

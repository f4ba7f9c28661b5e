#!/bin/bash
# A lock's holder has read a count when the site is stopped. The host takes the lock, and puts a new
# count in with `cp -p`. The holder must get an error, or the host's update must stay.
. "$(dirname "$0")/case.sh"

files=$PERDURE_DIR/storage-0/files
echo 6 >next && chmod 666 next && "$P" up >/dev/null && chmod 777 "$files" || die up
echo 5 >"$files/count" && chmod 666 "$files/count" || die count
# shellcheck disable=SC2016
"$P" run -d --name holder --mount /m=storage-0 --workdir /m -- flock lock sh -c \
  'read n <count; echo ready; until [ -e go ]; do sleep 0.1; done; echo $((n + 1)) >count' || die run
is_ready() { "$P" logs holder | grep -q ready; }
within 30 is_ready && "$P" down >/dev/null || die down
flock -n "$files/lock" cp -p next "$files/count" && touch "$files/go" || die "the host's update"
"$P" up >/dev/null || die "up again"
if timeout 60 "$P" wait holder && [ "$(cat "$files/count")" != 7 ]; then wrong "an update is lost"; fi
exit $bad

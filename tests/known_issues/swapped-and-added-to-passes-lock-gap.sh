#!/bin/bash
# A lock's holder has read a count when the site is stopped. The host takes the lock, and swaps in a
# folder that it had made earlier. It then adds a file there. The holder must get an error, or the
# host's update must stay.
. "$(dirname "$0")/case.sh"

files=$PERDURE_DIR/storage-0/files
"$P" up >/dev/null && cd "$files" && mkdir state next || die up
echo 5 >state/count && echo 6 >next/count && chmod -R a+rwX . || die count
# shellcheck disable=SC2016
"$P" run -d --name holder --mount /m=storage-0 --workdir /m -- flock lock sh -c \
  'read n <state/count; echo ready; until [ -e go ]; do sleep 0.1; done
   echo $((n + 1)) >state/count' || die run
is_ready() { "$P" logs holder | grep -q ready; }
within 30 is_ready && "$P" down >/dev/null || die down
flock -n lock sh -c 'mv state old && mv next state && touch state/done go' || die "the host's update"
"$P" up >/dev/null || die "up again"
if timeout 60 "$P" wait holder && [ "$(cat state/count)" != 7 ]; then wrong "an update is lost"; fi
exit $bad

#!/bin/bash
# A lock's holder has read a count when its storage server is killed. The host takes the lock, and
# renames an older folder with another count into place. The server is then moved with `cp -a`.
# The holder then overwrites a file there that it has never opened. It must get an error, or the
# update must stay. CONTROL=1 has no move.
. "$(dirname "$0")/case.sh"

folder=$PERDURE_DIR/storage-0
files=$folder/files
"$P" up >/dev/null && mkdir "$files"/{old,new} && echo 5 | tee "$files"/old/{count,total} >/dev/null &&
  echo 6 | tee "$files"/new/{count,total} >/dev/null && chmod -R 777 "$files"/{old,new} && ln -s old "$files/current" && sleep 1 || die up
# shellcheck disable=SC2016
"$P" run -d --name holder --mount /m=storage-0 --workdir /m -- flock lock sh -ec \
  'read n <current/count; echo ready; until [ -e go ]; do sleep 0.1; done; echo $((n + 1)) >current/total' </dev/null >/dev/null || die run
is_ready() { "$P" logs holder | grep -q ready; }
within 30 is_ready && sleep 1 || die ready
server=$(pid_of storage-0) && kill -9 "$server" && gone "$server" && sleep 0.1 || die kill
(cd "$files" && flock -n lock sh -c 'mv old older && mv new old') || die "the host's update"
[ -n "${CONTROL:-}" ] || { cp -a "$folder" copy && rm -r "$folder" && mv copy "$folder"; } || die move
"$P" up >/dev/null && "$P" storage put - /go </dev/null || die "up again"
timeout 30 "$P" wait holder && wrong "two updates of 5 both succeeded, and the total is $(cat "$files/current/total")"
exit $bad

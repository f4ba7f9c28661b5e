#!/bin/bash
# A storage server is killed just as it is about to remove a file for a program, and the host then
# removes that file. Only one of the two may be told that it did. Needs strace.
. "$(dirname "$0")/case.sh"

"$P" up >/dev/null && cd "$PERDURE_DIR/storage-0/files" && chmod 777 . && touch token || die up
server=$(pid_of storage-0)
strace -f -qq -o /dev/null -p $server -e trace=unlinkat -e inject=unlinkat:error=EPERM:signal=KILL &
pids+=($!)
within 10 grep -qs 'TracerPid:.[1-9]' /proc/$server/status && sleep 1 || die strace
"$P" run -d --name taker --mount /m=storage-0 -- unlink /m/token >/dev/null || die run
gone $server
unlink token && "$P" up >/dev/null || die "the host's removal"
if timeout 60 "$P" wait taker; then wrong "both have removed the file"; fi
exit $bad

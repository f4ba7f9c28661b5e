#!/bin/bash
# The storage server dies as it begins to remove a file, and a program of the host removes it at once.
# The server starts again in a new mount namespace, which is as after a power cut. The two must not
# both be told that they removed it. CONTROL=1 has the host wait 3 s. Needs root and strace.
. "$(dirname "$0")/case.sh"

files=$PERDURE_DIR/storage-0/files
"$P" up >/dev/null || die up
# On a busy machine the host may come too late.
for round in 1 2 3 4 5; do
  touch "$files/job" && server=$(pid_of storage-0) || die job
  strace -f -qq -o /dev/null -p "$server" -e trace=unlinkat \
    -e inject=unlinkat:error=EPERM:signal=KILL &
  pids+=($!)
  is_traced() { ! grep -qs 'TracerPid:.0' /proc/"$server"/task/*/status; }
  within 10 is_traced || die strace
  "$P" run -d --name "taker-$round" --mount /m=storage-0 -- unlink /m/job >/dev/null || die run
  gone "$server"
  [ -z "${CONTROL:-}" ] || sleep 3
  unlink "$files/job" || die "the host's removal"
  unshare -m "$P" up >/dev/null || die "up again"
  if timeout 20 "$P" wait "taker-$round" 2>/dev/null; then
    wrong "both have removed the one file"
    break
  fi
done
exit $bad

#!/bin/bash
# A storage server dies after a program's mkdir, before the reply. The host moves the folder away. The
# server starts in a new mount namespace, which it cannot tell from a reboot. It must not make the
# folder again. Needs root and strace.
. "$(dirname "$0")/case.sh"

"$P" up >/dev/null && cd "$PERDURE_DIR/storage-0/files" && mkdir -m 777 spool || die up
server=$(pid_of storage-0)
strace -f -qq -o /dev/null -p $server -P "$(realpath spool)" -e trace=fsync,fdatasync \
  -e inject=fsync,fdatasync:error=EPERM:signal=KILL &
pids+=($!)
within 10 grep -qs 'TracerPid:.[1-9]' /proc/$server/status && sleep 1 || die strace
"$P" run -d --name maker --mount /m=storage-0 -- mkdir /m/spool/job >/dev/null || die run
gone $server
mv spool/job taken && unshare -m "$P" up >/dev/null || die "the host's move"
timeout 60 "$P" wait maker
[ ! -e spool/job ] || wrong "one mkdir has made two folders"
exit $bad

#!/bin/bash
# A lock's holder adds to a file of over 64 KiB. The storage server is killed while a busy disk
# takes 20 ms to reserve room for that. No other program is there, so the write must succeed.
# Needs strace.
. "$(dirname "$0")/case.sh"

"$P" up >/dev/null && chmod 777 "$PERDURE_DIR/storage-0/files" || die up
mkfifo input && exec 3<>input || die fifo
timeout 100 "$P" run --mount /m=storage-0 --workdir /m -- flock lock /usr/bin/python3 -c '
import os
with open("state", "wb") as state:
    state.write(bytes(1 << 17)), state.flush(), os.fsync(state)
    input("ready\n")
    state.write(bytes(1 << 20))' <input >out 2>&1 3>&- &
holder=$!
server=$(pid_of storage-0)
within 30 grep -qs ready out || die ready
strace -f -qq -o /dev/null -p "$server" -e trace=fallocate,utimensat \
  -e "inject=fallocate:delay_enter=20ms" -e inject=utimensat:error=EPERM:signal=KILL &
pids+=($!)
within 10 grep -qs 'TracerPid:.[1-9]' "/proc/$server/status" && sleep 0.3 || die strace
echo go >&3
is_dead() { [ -z "$(pid_of storage-0)" ]; }
within 10 is_dead && "$P" up >/dev/null || die "the kill"
wait "$holder" || wrong "the write failed: $(tail -1 out)"
exit $bad

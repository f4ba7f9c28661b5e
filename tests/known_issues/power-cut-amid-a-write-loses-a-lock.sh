#!/bin/bash
# A program locks a file of 100 kB and writes into it, and the storage server's disk loses power just after
# the write has reached its journal. Nobody else has come, so the holder must go on and keep its
# bytes. CONTROL=1 starts with an empty file. Needs root, a loop device and strace.
. "$(dirname "$0")/case.sh"

PATH=$PATH:/sbin
disk=$W/disk
files=$disk/server/files
size=100000
[ -z "${CONTROL:-}" ] || size=0
attach() { mount -o loop,commit=600 "$W/image" "$disk"; }
{ mkdir "$disk" && mkfs.ext4 -q -b 4096 -I 256 "$W/image" 2G >/dev/null && attach; } || die disk
mounts+=("$disk")
"$P" up --except storage-0 >/dev/null || die up
mkdir "$disk/server" && rm -rf "$PERDURE_DIR/storage-0" || die folder
ln -s "$disk/server" "$PERDURE_DIR/storage-0" && "$P" up >/dev/null || die "the server"
server=$(pid_of storage-0)
yes | head -c $size >"$files/log"
"$P" run -d --name holder --mount /m=storage-0 --workdir /m -- flock log sh -ec '
  exec 3<>log; touch ready; until [ -e go ]; do sleep 0.1; done
  echo precious >&3; exec 3>&-; echo more >>log' </dev/null >/dev/null || die run
within 30 test -e "$files/ready" || die "the holder"
sleep 2
sync -f "$disk"
strace -qq -f -o /dev/null -p "$server" -P "$files/log" -e trace=pwrite64,pwritev2 \
  -e inject=pwrite64,pwritev2:delay_exit=1500000 &
pids+=($!)
is_traced() { ! grep -qs 'TracerPid:.0' /proc/"$server"/task/*/status; }
within 10 is_traced || die strace
touch "$files/go"
timeout 30 sh -c "until grep -q precious '$files/log'; do sleep 0.002; done" || die write
touch "$disk/other" && sync "$disk/other"
# EXT4_IOC_SHUTDOWN, without a flush.
python3 -c 'import fcntl, os, struct, sys
fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587D, struct.pack("I", 2))' "$disk" || die cut
kill -9 "$server"
wait "${pids[0]}"
gone "$server"
within 10 umount "$disk" && attach || die "the new mount"
"$P" up --only storage-0 >/dev/null || die "up again"
timeout 30 "$P" wait holder || wrong "the holder failed: $("$P" logs holder 2>&1 | tail -1)"
grep -qa precious "$files/log" || wrong "its write is gone"
exit $bad

#!/bin/bash
# A program rewrites a file on another disk than its storage server's folder, and keeps it open. The
# server is killed, the host empties the file, and the disk is mounted anew. The file must stay
# empty. CONTROL=1 has the program close it. Needs root and a loop device.
. "$(dirname "$0")/case.sh"

PATH=$PATH:/sbin
disk=$W/disk
files=$disk/root
attach() { mount -o loop,commit=600 "$W/image" "$disk"; }
{ mkdir "$disk" && mkfs.ext4 -q -b 4096 -I 256 "$W/image" 2G >/dev/null && attach; } || die disk
mounts+=("$disk")
mkdir "$files" && echo old >"$files/plan" || die plan
"$P" up --except storage-0 >/dev/null || die up
printf '[roots]\nstorage-0 = "%s"\n' "$files" >>"$PERDURE_DIR/site.toml"
"$P" up >/dev/null || die "the server"
server=$(pid_of storage-0)
"$P" run -d --name writer --mount /m=storage-0 --workdir /m -- sh -ec \
  "exec 3>plan; echo new >&3; ${CONTROL:+exec 3>&-;} exec 4>mark; sleep 100" \
  </dev/null >/dev/null || die run
# The kill must come before the server syncs the file.
timeout 30 sh -c "cd '$files'; until [ -e mark ] && grep -q new plan; do sleep 0.002; done" ||
  die "the write"
sleep 0.05
kill -9 "$server"
gone "$server"
sleep 0.1
: >"$files/plan"
within 10 umount "$disk" && attach || die "the new mount"
"$P" up --only storage-0 >/dev/null || die "up again"
"$P" storage get /plan - >/dev/null || die "the read"
[ ! -s "$files/plan" ] || wrong "the emptied file holds: $(cat "$files/plan")"
exit $bad

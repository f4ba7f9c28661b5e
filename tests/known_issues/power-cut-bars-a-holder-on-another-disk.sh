#!/bin/bash
# A program under `flock` writes a file in a [roots] folder that is on another disk than the server's folder. Both disks
# lose power, and no other program touches the file. The program must be able to rewrite it. CONTROL=disk has one disk,
# CONTROL=lock takes no lock, and CONTROL=kill only kills the server. CONTROL=reboot gives the new server
# a fresh uptime, as after a reboot. Needs root, for loop devices.
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare --mount "$0" "$@"
. "$(dirname "$0")/case.sh"

server=$PERDURE_DIR/storage-0
root=$PWD/root
mounts=("$server" "$root")
[ "${CONTROL:-}" != disk ] || mounts=("$server") root=$server
for i in "${!mounts[@]}"; do
  { mkdir -p "${mounts[i]}" && truncate -s 300M "disk$i" && mkfs.ext4 -q "disk$i"; } || die disk
  { mount -o loop "disk$i" "${mounts[i]}" && rmdir "${mounts[i]}/lost+found"; } || die mount
done
"$P" up --except storage-0 >/dev/null || die up
[ "${CONTROL:-}" = disk ] || printf '[roots]\nstorage-0 = "%s"\n' "$root" >>"$PERDURE_DIR/site.toml"
"$P" up >/dev/null || die up
pid=$(pid_of storage-0)
lock="flock 9"
[ "${CONTROL:-}" != lock ] || lock=:
"$P" run -d --name holder --mount /m=storage-0 -- sh -c "exec 9>/m/lock; $lock; echo one >/m/file
  exec 8>>/m/file; sleep 2; echo two >&8; echo written; sleep 8; echo three >/m/file" </dev/null >/dev/null || die run
timeout 30 sh -c "until '$P' logs holder | grep -q written; do :; done" || die "the write"
sleep 0.05
kill -STOP "$pid"
# The files' disk has written its cache back. The server's has not, if it is another.
sync -f "$root" || die sync
cut() { python3 -c 'import fcntl, os, sys; fcntl.ioctl(os.open(sys.argv[1], 0), 0x8004587d, b"\2\0\0\0")' "$1"; }
[ "${CONTROL:-}" = kill ] || for m in "${mounts[@]}"; do cut "$m" || die cut; done
kill -9 "$pid"
gone "$pid"
[ "${CONTROL:-}" = kill ] || for i in "${!mounts[@]}"; do
  { within 10 umount "${mounts[i]}" 2>/dev/null && mount -o loop "disk$i" "${mounts[i]}"; } || die "the disk's return"
done
boot=()
[ "${CONTROL:-}" != reboot ] || { sleep 1.5 && boot=(unshare --time --fork --boottime "-$(awk '{ print int($1) }' /proc/uptime)"); }
"${boot[@]}" "$P" up >/dev/null || die "the restart"
timeout 40 "$P" wait holder || wrong "$("$P" logs holder 2>&1 | tail -n 1). $(grep -m 1 refused "$server/log")"
exit $bad

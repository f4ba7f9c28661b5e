#!/bin/bash
# A write to an unlinked file fails on a full ext4 disk. The program is told, and closes the file.
# With room again it makes an empty file, which gets that inode's number, and renames it. That must work.
# CONTROL=1 keeps the file open, so that its number stays taken. Needs root.
[ -n "${IN_NS:-}" ] || IN_NS=1 exec unshare -m --propagation private "$0" "$@"
. "$(dirname "$0")/case.sh"

files=$PERDURE_DIR/storage-0
truncate -s 100M "$W/disk" && mkfs.ext4 -qF -m0 -b4096 "$W/disk" || die mkfs
mkdir -p "$files" && mount -o loop "$W/disk" "$files" && mounts+=("$files") || die mount
"$P" up >/dev/null || die up
program='
import os, sys, time
os.chdir(sys.argv[1])
fd = os.open("scratch", os.O_RDWR | os.O_CREAT | os.O_EXCL)
number = os.fstat(fd).st_ino
os.unlink("scratch")
try:
    for _ in range(4000): os.write(fd, b"x" * 30000)
except OSError: pass
try: os.fsync(fd)
except OSError: pass
if sys.argv[2]: os.ftruncate(fd, 4096)
else:
    try: os.close(fd)
    except OSError: pass
for attempt in range(40):
    time.sleep(0.2)
    name = f"file{attempt}"
    try: os.close(os.open(name, os.O_RDONLY | os.O_CREAT))
    except OSError: continue
    if sys.argv[2] or os.stat(name).st_ino == number: break
else: sys.exit(f"{number} was not used again: {[os.stat(n).st_ino for n in os.listdir()][:9]}")
for attempt in range(3):
    try:
        os.rename(name, "moved")
        print("renamed")
        break
    except OSError as error: print("refused:", error)'
said=$(timeout 60 "$P" run --mount /m=storage-0:/ -- /usr/bin/python3 -c "$program" /m "${CONTROL:-}" 2>&1 </dev/null)
echo "$said"
df -k --output=avail "$files" | tail -n 1 | sed 's/$/ KiB are free/'
case $said in
*refused:*) wrong "a new file cannot be renamed, on a disk with room" ;;
*renamed*) ;;
*) die "the program did not reach the rename" ;;
esac
exit $bad

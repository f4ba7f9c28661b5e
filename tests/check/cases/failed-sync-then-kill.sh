#!/bin/bash
# A real write-back failure: ext4 on a loop device whose backing block cannot be allocated. The
# server is killed `during` its failed sync's aftermath, or `before` its sync, after which another
# program's fsync takes the error. The `control` has no kill. The disk is then mended, and the server
# started. The write must succeed, and be on the disk.
# A close confirms it before the file's sync, and an fsync only after, so each is tried.
# Needs root. Its mounts are in a private mount namespace.
[ -n "${IN_NS:-}" ] || IN_NS=1 exec unshare -m --propagation private "$0" "$@"
. "$(dirname "$0")/case.sh"

mkdir "$W/back" "$W/m"
mounts+=("$W/m" "$W/back")
mount -t tmpfs -o size=40M none "$W/back" || die mount
head -c 32M /dev/zero >"$W/back/img"
mkfs.ext4 -q -b 4096 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 "$W/back/img"

# kill_at CALLS STRACE-OPTION...: the server dies instead of making the first of these.
kill_at() {
  strace -f -qq -o "$W/trace" -p $server -e trace="$1" -e inject="$1":error=EPERM:signal=KILL "${@:2}" &
  pids+=($!)
  sleep 0.5
}

for way in {during,before,control}-{close,fsync}; do
  fallocate -l 32M "$W/back/img"
  mount -o loop "$W/back/img" "$W/m" || die mount
  file=$W/m/$way
  head -c 4096 /dev/zero >$file
  sync -f $file
  block=$(filefrag -v $file | awk '$1 == "0:" { print $4 + 0 }')
  fallocate -p -o $((block * 4096)) -l 4096 "$W/back/img"
  cat /dev/zero >"$W/back/fill" 2>/dev/null
  "$P" run -- true
  server=$(pid_of storage-0)
  sleep 2.5
  case $way in
    during-*) kill_at unlink ;;
    before-*) kill_at sync_file_range,fsync,fdatasync -P $file ;;
  esac
  conv=notrunc
  [[ $way == *-close ]] || conv+=,fsync
  (cd "$W/m" && "$P" run -- sh -c "printf acknowledged | dd of=$way conv=$conv status=none") &
  writer=$!
  timeout 20 tail --pid=$server -f /dev/null || die "$way: the server did not stop"
  if [[ $way == before-* ]]; then
    sync $file && die "$way: the disk did not fail"
  fi
  rm "$W/back/fill"
  "$P" up >/dev/null || die up
  wait $writer || wrong "$way: the write failed"
  sleep 4
  "$P" down >/dev/null
  umount "$W/m" && mount -o loop "$W/back/img" "$W/m" || die remount
  "$P" up >/dev/null
  got=$(tr -d '\0' <$file)
  echo "$way: the disk has '$got'"
  [ "$got" = acknowledged ] || wrong "$way: an acknowledged write is lost"
  "$P" down >/dev/null
  umount "$W/m"
done
exit $bad

#!/bin/bash
# A program holds a shared lock on a host file. While it is paused, the host copies nothing new into a folder
# (`cp -an`, as a sync with no news does), and later writes a stamp beside that folder. No file, link or name
# on the way has changed. Right: the program reads its file after the resume, and again after the stamp.
# CONTROL=1 leaves out the copy.
[ -n "${IN_NS:-}" ] || IN_NS=1 exec unshare -m --propagation private "$0" "$@"
. "$(dirname "$0")/case.sh"
mount -t tmpfs -o mode=755 tmpfs /mnt && cd /mnt || die mount # Programs do not see the host's temporary folders.
mkdir -p source site/data && echo 1 | tee lock >source/f && cp -a source/. site/data && "$P" up >/dev/null || die up
sleep 2
"$P" run -d --name reader -- /usr/bin/python3 -uc '
import fcntl, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
lock = open("/mnt/lock"); fcntl.flock(lock, fcntl.LOCK_SH)
for word in "first", "second", "third":
    print(word, open("/mnt/site/data/f").read().strip()); signal.sigwait([signal.SIGUSR1])' </dev/null >/dev/null || die run
said() { "$P" logs reader 2>&1 | grep -q "$1"; }
within 20 said '^first 1' && "$P" pause reader >/dev/null || die pause
[ -n "${CONTROL:-}" ] || cp -an source/. site/data
"$P" resume -d reader >/dev/null && "$P" kill -s USR1 reader && within 20 said '^second 1' || die resume
date >site/stamp
"$P" kill -s USR1 reader
within 10 said '^third\|Error'
said '^third 1' || wrong "$("$P" logs reader 2>&1 | grep Error)"
exit $bad

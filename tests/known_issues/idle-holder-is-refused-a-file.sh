#!/bin/bash
# A program holds a shared lock on a host's file, and waits with no timer. The host writes another file, and the
# site crashes 2.5 s later. That file changed while the lock was held, so the program must be able to read it.
# A round can miss the bug, so there are up to five. CONTROL=1 stops the site cleanly instead.
# Needs root. Its mount is in a private mount namespace.
[ -n "${IN_NS:-}" ] || IN_NS=1 exec unshare -m --propagation private "$0" "$@"
. "$(dirname "$0")/case.sh"

# Programs do not see the host's temporary folders.
mount -t tmpfs -o mode=755 tmpfs /mnt && echo 1 >/mnt/lock && "$P" up >/dev/null || die up
is_ready() { "$P" logs "$1" | grep -q ready; }
for name in first second third fourth fifth; do
  "$P" run -d --name $name -- /usr/bin/python3 -uc 'import fcntl, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
lock = open("/mnt/lock")
fcntl.flock(lock, fcntl.LOCK_SH)
print("ready")
signal.sigwait([signal.SIGUSR1])
print(open(sys.argv[1]).read())' /mnt/$name </dev/null >/dev/null || die run
  within 30 is_ready $name || die ready
  sleep 1
  echo news >/mnt/$name
  sleep 2.5
  if [ -n "${CONTROL:-}" ]; then "$P" down >/dev/null; else crash; fi
  "$P" up >/dev/null && "$P" kill --signal USR1 $name || die restart
  timeout 10 "$P" wait $name || { wrong "$("$P" logs $name 2>&1 | tail -n 1)"; break; }
done
exit $bad

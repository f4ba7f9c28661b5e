#!/bin/bash
# A program keeps a connection to a host's SQLite database in WAL mode. In turns, it reads on that and on a new
# connection, and the host commits and checkpoints. There is no fault. Each read must end within 5 s, with
# rows or an error. CONTROL=1: the host is idle. Needs root. Its mount is in a private mount namespace.
[ -n "${IN_NS:-}" ] || IN_NS=1 exec unshare -m --propagation private "$0" "$@"
. "$(dirname "$0")/case.sh"

# Programs do not see the host's temporary folders.
mount -t tmpfs -o mode=755 tmpfs /mnt && "$P" up >/dev/null || die up
coproc /usr/bin/python3 -uc 'import sqlite3, sys
db = sqlite3.connect("/mnt/db", isolation_level=None)
for line in sys.stdin:
    db.executescript(line)
    print()'
pids+=($!)
host() { echo "$1" >&"${COPROC[1]}" && read -r -u "${COPROC[0]}" || die "the host's $1"; }
host 'pragma journal_mode=wal; create table t(a); insert into t values(1)'
"$P" run -d --name reader -- /usr/bin/python3 -uc 'import itertools, signal, sqlite3
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
def connect(): return sqlite3.connect("file:/mnt/db?mode=ro", uri=True, timeout=1)
def count(db):
    try: return db.execute("select count(*) from t").fetchall()
    except sqlite3.Error as error: return error
kept = connect()
for turn in itertools.count():
    print(f"turn {turn}:", count(kept), count(connect()))
    signal.sigwait([signal.SIGUSR1])' </dev/null >/dev/null || die run
has_read() { "$P" logs reader | grep -q "turn $1:"; }
within 30 has_read 0 || die ready
for turn in $(seq 5); do
  sleep 0.2
  if [ -z "${CONTROL:-}" ]; then
    host 'insert into t values(1); pragma wal_checkpoint(truncate); insert into t values(1)'
    touch /mnt/db-shm # The host's writes through its mapping set this time too, but only now and then.
  fi
  "$P" kill --signal USR1 reader || die signal
  within 6 has_read $turn || { wrong "turn $turn stalls after: $("$P" logs reader 2>&1 | tail -n 1)"; break; }
done
exit $bad

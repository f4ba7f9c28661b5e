#!/bin/bash
# A program keeps one connection to the host's SQLite file (WAL), and has opened and closed a second. The host commits
# while the site is stopped cleanly. Right: a third connection reads. CONTROL=1 has no restart.
[ -n "${IN_NS:-}" ] || IN_NS=1 exec unshare -m --propagation private "$0" "$@"
. "$(dirname "$0")/case.sh"
mount -t tmpfs -o mode=755 tmpfs /mnt || die mount # Programs do not see the host's temporary folders.
said() { "$P" logs reader 2>&1 | grep -q "$1"; }
"$P" up >/dev/null || die up
mkfifo sql
/usr/bin/python3 -c '
import sqlite3
db = sqlite3.connect("/mnt/db", isolation_level=None)
for line in open("sql"): db.execute(line); print(flush=True)' >answers &
pids+=($!)
exec 7>sql
printf 'pragma journal_mode=wal\ncreate table t(a)\n' >&7
within 10 awk 'END { exit NR != 2 }' answers || die database
"$P" run -d --name reader -- /usr/bin/python3 -uc '
import signal, sqlite3
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
def count(word):
    db = sqlite3.connect("file:/mnt/db?mode=ro", uri=True)
    print(word, db.execute("select count(*) from t").fetchone()[0])
    return db
kept = count("first"); count("second").close(); signal.sigwait([signal.SIGUSR1]); count("third")' 7>&- || die run
within 20 said 'second 0' || die reader
[ -n "${CONTROL:-}" ] || "$P" down >/dev/null
echo 'insert into t values(1)' >&7
sleep 4
"$P" up 7>&- >/dev/null || die restart
"$P" kill --signal USR1 reader
within 10 said '^third\|Error'
said '^third 1' || wrong "$("$P" logs reader 2>&1 | tail -3)"
exit $bad

#!/bin/bash
# An idle worker is upgraded while its queue's server stalls for 3 s. After 1.5 s it is sent SIGUSR1, which both
# programs handle. Right: one of them takes the signal, and the worker runs on. CONTROL=1 has no stall.
. "$(dirname "$0")/case.sh"
chmod 755 "$W" "$W/work"
mkdir app && cp -r "$(dirname "$P")/../lib/python3/dist-packages/perdure" app/ || die library
cat >app/worker.py <<'X'
import signal
signal.signal(signal.SIGUSR1, lambda *_: print("signal", flush=True))
import perdure
jobs = perdure.Queue.open("queue-0", "jobs")
print("ready", flush=True)
while True:
    perdure.upgrade_point()
    jobs.take().ack()
X
said() { "$P" logs worker | grep -q "$1"; }
"$P" up >/dev/null || die up
"$P" run -d --name worker --bundle app --grant queue-0 -- /usr/bin/python3 "$PWD/app/worker.py" </dev/null >/dev/null || die run
within 20 said ready && sleep 1 || die ready
server=$(pid_of queue-0)
[ -n "${CONTROL:-}" ] || kill -STOP "$server"
"$P" upgrade worker -- /usr/bin/python3 "$PWD/app/worker.py" >told 2>&1 &
sleep 1.5
"$P" kill -s USR1 worker &
sleep 1.5
kill -CONT "$server"
wait
within 5 said signal || wrong "$(cat told)"
exit $bad

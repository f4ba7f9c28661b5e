#!/bin/bash
# A queue's only worker is idle in `take`, and is upgraded while the queue server stalls for a
# second with three enqueues in its socket. The jobs must be done in the order of their IDs.
# CONTROL=1 leaves out the upgrade.
. "$(dirname "$0")/case.sh"

chmod 755 "$W" "$W/work"
mkdir app && cp -r "$(dirname "$P")/../lib/python3/dist-packages/perdure" app/ || die library
cat >app/worker.py <<'X'
import perdure
jobs = perdure.Queue.open("queue-0", "jobs")
while True:
    perdure.upgrade_point()
    job = jobs.take()
    perdure.journal("done").append(b"%d\n" % job.id)
    job.ack()
X
cat >app/producer.py <<'X'
import perdure, signal
jobs = perdure.Queue.open("queue-0", "jobs")
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
jobs.enqueue("first")
signal.sigwait([signal.SIGUSR1])
for call in [jobs.start_enqueue(body) for body in "abc"]:
    call.wait()
X
"$P" up >/dev/null || die up
for name in worker producer; do
  "$P" run -d --name $name --bundle app --grant queue-0 -- /usr/bin/python3 "$PWD/app/$name.py" \
    </dev/null >/dev/null || die run
done
has_done() { [ "$("$P" journal worker "done" 2>/dev/null | wc -l)" = "$1" ]; }
within 30 has_done 1 && sleep 1 || die "the first job"
server=$(pid_of queue-0)
kill -STOP "$server" && "$P" kill -s USR1 producer && sleep 0.3
[ -n "${CONTROL:-}" ] || "$P" upgrade worker -- /usr/bin/python3 "$PWD/app/worker.py" &
sleep 1
kill -CONT "$server"
wait
within 30 has_done 4 || die "the other jobs"
order=$("$P" journal worker "done" | xargs)
[ "$order" = "1 2 3 4" ] || wrong "the jobs were done in the order $order"
exit $bad

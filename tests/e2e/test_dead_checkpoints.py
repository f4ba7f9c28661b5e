"""Checkpoints that nothing needs give their room back, although their node has restarted."""

from conftest import eventually

JOB = """
import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
heap = os.urandom(64 << 20)
print("grown", flush=True)
signal.sigwait([signal.SIGUSR1])
"""


def test_a_job_that_exited_just_before_a_restart_frees_its_checkpoint(lone):
    def stored_mib():
        return sum(pack.stat().st_blocks for pack in lone.dir.rglob("blobs-*.data")) >> 11

    # Its record is older, and so keeps the shard's log from being trimmed.
    lone.run("run", "--name", "job", "--count", 8, "--detach", "--", "true")
    lone.run("wait", "job-*")
    lone.run("run", "--detach", "--name", "job-8", "--", "/usr/bin/python3", "-c", JOB)
    lone.wait_for_lines("job-8", 1)
    lone.run("checkpoint", "job-8")
    before = stored_mib()
    lone.run("kill", "--signal", "USR1", "job-8")
    lone.run("wait", "job-8")
    lone.kill()

    lone.run("up")

    eventually(lambda: stored_mib() < before - 32, "the room")


def test_a_long_log_of_an_earlier_owner_is_replaced_by_a_checkpoint(lone):
    lone.run("run", "--detach", "--name", "idle", "--checkpoint-every", 86400, "--", "sh", "-c",
             "head -c 400000 /dev/urandom | base64 -w 0; echo; sleep 1000000")
    lone.wait_for_lines("idle", 1)
    before = lone.processes()["idle"]["checkpoints"]
    lone.kill()

    lone.run("up")

    lone.wait_for("idle", lambda process: process["checkpoints"] > before)

"""What a command says of processes is true, and it always gives an answer."""

import json
import signal
from pathlib import Path

import pytest
from conftest import PATIENCE_S, eventually


def test_a_name_that_is_not_utf_8_is_refused(lone):
    name = "caf\udce9"
    for command in ("kill", "logs", "wait", "inspect"):
        result = lone.run(command, name, check=False, errors="replace")
        assert result.returncode == 1 and "caf" in result.stderr
    assert lone.run("ps", name).stderr == ""
    assert "UTF-8" in lone.refusal("run", "--grant", name + "*", "--", "true")


def test_a_run_of_many_says_that_it_started_the_rest(lone):
    lone.run("run", "--name", "pay-2", "--", "true")
    said = lone.refusal("run", "--detach", "--name", "pay", "--count", 4, "--", "sleep", 1000)
    assert "pay-2 has already run" in said and "The other 3 are started" in said
    assert len(lone.processes()) == 4


def test_ctrl_c_ends_the_command_of_a_paused_process(lone):
    with lone.start("run", "--name", "job", "--", "sh", "-c", "echo ready; exec sleep 1000",
                    preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)) as command:
        try:
            assert command.stdout.readline() == "ready\n"
            lone.run("pause", "job")
            command.send_signal(signal.SIGINT)
            assert "cannot take a signal" in command.communicate(timeout=PATIENCE_S)[1]
        finally:
            command.kill()
    assert command.returncode == 1 and lone.processes()["job"]["state"] == "paused"


def test_a_second_ctrl_c_ends_the_command_while_its_node_is_down(lone):
    def has_ended_at_a_press():
        command.send_signal(signal.SIGINT)
        return command.poll() is not None

    with lone.start("run", "--name", "job", "--", "sh", "-c", "echo ready; exec sleep 1000",
                    preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)) as command:
        try:
            assert command.stdout.readline() == "ready\n"
            lone.kill("node-0")
            eventually(has_ended_at_a_press)
        finally:
            command.kill()
    assert command.returncode != 0
    lone.up().wait_for_state("job", "running")


@pytest.mark.pinned
def test_ps_shows_no_exit_that_lacks_a_quorum(site):
    site.run("run", "--detach", "--name", "job", "--mount", "/d=storage-0", "--", "bash", "-c",
             "[ -e /d/go ]; echo ready; until [ -e /d/go ]; do sleep 0.01; done; exit 7")
    site.wait_for_lines("job", 1)
    job = site.wait_for_state("job", "running")
    site.kill(*(name for name in site.parts() if name.startswith("node-") and name != job["node"]))
    (site.dir / "storage-0/files/go").touch()

    def is_over():
        """The owner may also give the shard up first."""
        listed = site.run("ps", "--json", check=False).stdout
        shown = next(iter(json.loads(listed)["processes"]), None)
        assert not shown or shown["state"] != "exited"
        return not shown or not shown["pid"] and not Path(f"/proc/{job['pid']}").exists()

    eventually(is_over)
    site.run("up")
    assert site.run("wait", "job", check=False).returncode == 7

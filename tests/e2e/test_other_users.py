"""Other users of a machine, and its collector of crashes, learn none of a site's secrets."""

import json
import os
import resource
import stat
import subprocess
from pathlib import Path

import pytest
from conftest import PATIENCE_S, eventually
from reader import Reader

STRANGER = 61235


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
@pytest.mark.parametrize("theirs", ["key", "."])
def test_up_refuses_a_key_or_a_folder_of_another_user(empty_site, theirs):
    empty_site.dir.mkdir()
    (empty_site.dir / "key").write_text(os.urandom(32).hex())
    os.chown(empty_site.dir / theirs, STRANGER, STRANGER)

    assert f"belongs to user {STRANGER}" in empty_site.refusal("up", "--nodes=1")

    os.chown(empty_site.dir / theirs, 0, 0)
    empty_site.run("up")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
@pytest.mark.parametrize("command",
                         ["server retire ledger-0 --yes", "server rebind ledger-0", "up"])
def test_root_saves_nothing_in_the_site_of_another_user(lone, command):
    lone.run("down")
    subprocess.run(["chown", "-R", str(STRANGER), lone.dir], check=True)

    said = lone.refusal(*command.split(), env={**lone.env, "SUDO_UID": str(STRANGER)})

    assert f"belongs to user {STRANGER}" in said
    assert "etcd" not in said
    assert [path for path in lone.dir.rglob("*") if path.lstat().st_uid != STRANGER] == []


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_root_starts_no_new_part_in_the_site_of_another_user(empty_site):
    site = empty_site
    site.run("up", "--nodes=1", "--except", "ledger-0")
    site.run("down")
    subprocess.run(["chown", "-R", str(STRANGER), site.dir], check=True)

    said = site.refusal("up", "--only", "ledger-0", env={**site.env, "SUDO_UID": str(STRANGER)})

    assert f"belongs to user {STRANGER}" in said
    assert not (site.dir / "ledger-0").exists()


@pytest.mark.parametrize("holder", ["site.toml", "url"])
def test_a_file_is_closed_before_its_password_is_used(empty_site, make_database, holder):
    redis = make_database("redis").start()
    url = empty_site.work / "url"
    url.write_text(redis.url)
    empty_site.run("up", "--nodes=1", "--redis", f"file:{url}" if holder == "url" else redis.url)
    empty_site.run("down")
    file = url if holder == "url" else empty_site.dir / "site.toml"
    file.chmod(0o644)

    empty_site.run("up")

    assert stat.S_IMODE(file.stat().st_mode) == 0o640


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can attach to any process")
def test_a_programs_crash_is_no_crash_for_the_host(lone):
    lone.run("run", "--detach", "--name", "crasher", "--", "python3", "-c", """
import ctypes, signal, time
signal.signal(signal.SIGUSR1, lambda *_: ctypes.string_at(0))
print("ready", flush=True)
while True:
    time.sleep(0.05)""")
    lone.wait_for_lines("crasher", 1)
    pid = lone.wait_for("crasher", lambda one: one["state"] == "running" and one["pid"])["pid"]

    with subprocess.Popen(["strace", "--trace=none", f"--attach={pid}"], stderr=subprocess.PIPE,
                          text=True) as tracer:
        try:
            eventually(lambda: "TracerPid:\t0" not in Path(f"/proc/{pid}/status").read_text())
            lone.run("kill", "--signal", "USR1", "crasher")
            assert "killed by SIGKILL" in tracer.communicate(timeout=PATIENCE_S)[1]
        finally:
            tracer.kill()
    assert lone.wait_for_state("crasher", "exited")["exit_status"] == 139


def test_a_programs_memory_goes_into_no_core_dump_of_the_host(lone):
    lone.run("run", "--detach", "--name", "nap", "--", "sleep", 3600)
    pid = lone.wait_for("nap", lambda one: one["state"] == "running" and one["pid"])["pid"]

    assert int(Path(f"/proc/{pid}/coredump_filter").read_text(), 16) == 0
    # Only a limit of 1 stops a `core_pattern` that is a pipe.
    limit = "1" if resource.getrlimit(resource.RLIMIT_CORE)[1] != 0 else "0"
    lines = Path(f"/proc/{pid}/limits").read_text().splitlines()
    assert [limit, limit] in [line.split()[4:6] for line in lines if "core file" in line]


# Linux ignores that limit if `core_pattern` is a pipe.
def test_a_program_is_undumpable_under_a_hard_limit_of_0_though_its_node_is_not_root():
    reader = Reader()
    try:
        if reader.attempt("unshare --map-root-user true")[0] != 0:
            pytest.skip("it needs user namespaces")
        reader.install()
        reader.run("ulimit -c 0; export PERDURE_DIR=~/site; perdure run --detach --name nap -- "
                   "sh -c 'id -u; sleep 3600'")
        eventually(lambda: reader.run("perdure logs nap") == reader.run("id -u"))
        reader.run("perdure down && perdure up")
        pid = eventually(lambda: json.loads(reader.run("perdure ps --json"))["processes"][0]["pid"])

        # The files of an undumpable process are not its group's.
        eventually(lambda: os.stat(f"/proc/{pid}/status").st_gid == 0)
        assert "CapPrm:\t0000000000000000" in Path(f"/proc/{pid}/status").read_text()
    finally:
        reader.leave()

"""Private files outlast a kill, a restart and an upgrade."""

import contextlib
import io
import os
import re
import shutil
import socket
import subprocess
import tarfile
from pathlib import Path

import pytest
from conftest import BUILD, PATIENCE_S, eventually, kill_and_wait
from disks import small_disks
from journal_writers import COUNT
from upgrades import IDLE, printed, python, start, upgrading

REPORT = "with open('/tmp/report', 'w') as file: file.write('17 routes' * 9999)\nprint('written')\n"
KEPT = [("tmp/report", b"17 routes" * 9999)]


def leftovers(site, check=True):
    archive = site.run("leftovers", "p", text=False, check=check).stdout
    with tarfile.open(fileobj=io.BytesIO(archive)) as files:
        return [(one.name, files.extractfile(one).read()) for one in files]


@pytest.mark.parametrize("options", [(), ("--parallel=2",)])
@pytest.mark.parametrize("is_paused", [False, True])
def test_a_kill_keeps_them(lone, options, is_paused):
    start(lone, REPORT + IDLE, *options)
    printed(lone, "written")
    if is_paused:
        lone.run("pause", "p")

    lone.run("kill", "p")

    assert "`perdure leftovers` has" in lone.run("wait", "p", check=False).stderr
    assert leftovers(lone) == KEPT


@pytest.mark.parametrize("ending", ["exit", "kill"])
def test_they_are_kept_though_the_output_has_filled_its_limit(lone, ending):
    lone.run("run", "--detach", "--name", "p", "--disk", "1MiB", "--", "sh", "-c",
             "head -c 3M /dev/zero > /tmp/plan; yes | head -c 2M; "
             + ("true" if ending == "exit" else "sleep 1000"))
    eventually(lambda: "reached their limit" in lone.run("events").stdout)
    if ending == "kill":
        lone.run("kill", "p")

    assert lone.run("wait", "p", check=False).returncode == (0 if ending == "exit" else 137)
    assert leftovers(lone) == [("tmp/plan", bytes(3 << 20))]


def test_a_kill_keeps_them_while_a_server_holds_up_the_end(lone):
    start(lone, "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])\n"
                f"out = open('/d/out', 'wb', 0)\n{REPORT}"
                "signal.sigwait([signal.SIGUSR1]); out.write(b'x')")
    printed(lone, "written")
    lone.kill("storage-0")
    lone.run("kill", "--signal", "USR1", "p")
    lone.wait_for("p", lambda one: "storage-0" in (one["waiting_for"] or ""))

    lone.run("kill", "p", check=False)

    assert leftovers(lone) == KEPT


def test_a_kill_keeps_those_that_only_the_log_knows_of(lone):
    start(lone, "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1]); print('ready')\n"
                f"signal.sigwait([signal.SIGUSR1])\n{REPORT}time.sleep(1000)",
          "--checkpoint-every", 86400)
    printed(lone, "ready")
    lone.run("checkpoint", "p")
    lone.run("kill", "--signal", "USR1", "p")
    printed(lone, "written")

    def is_alive_or_parked(process):
        return process["state"] == "parked" or (process["state"] == "running" and process["pid"])

    while (victim := lone.wait_for("p", is_alive_or_parked))["state"] == "running":
        kill_and_wait([victim["pid"]])
    lone.run("kill", "p")

    assert leftovers(lone) == KEPT


def test_a_kill_keeps_them_though_the_program_has_exited_and_waits_for_a_peer(lone):
    with socket.create_server(("127.0.0.1", 0)) as deaf:
        start(lone, f"""
import socket
{REPORT}
peer = socket.create_connection({deaf.getsockname()})
peer.settimeout(1)
try:
    while True: peer.send(bytes(1 << 16))
except TimeoutError: os.write(1, b"leaving\\n"), os._exit(0)""")
        printed(lone, "leaving")

        lone.run("kill", "p")

    assert leftovers(lone) == KEPT


BULKY = "with open('/tmp/bulk', 'wb') as file: file.write(os.urandom(4 << 20))\n"


@pytest.mark.parametrize("is_paused", [False, True])
def test_on_a_full_disk_they_wait_for_room_through_a_crash(empty_site, is_paused):
    site = empty_site
    with small_disks(site, 1) as [disk]:
        start(site, BULKY + REPORT + "time.sleep(1000)")
        printed(site, "written")
        site.run("pause" if is_paused else "checkpoint", "p")
        with open(disk / "ballast", "wb") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(disk).free - (1 << 20))

        site.run("kill", "p")
        site.wait_for("p", lambda one: "wait for room" in (one["reason"] or ""))
        site.kill()
        (disk / "ballast").unlink()
        site.run("up")

        [(name, bulk), report] = leftovers(site)
        assert (name, len(bulk), [report]) == ("tmp/bulk", 4 << 20, KEPT)
        assert "`perdure leftovers` has" in site.processes()["p"]["reason"]


def test_the_next_owner_packs_them_if_a_node_is_lost_amid_the_replay(site):
    start(site, f"""
end = time.monotonic() + 4
while time.monotonic() < end: sum(range(10 ** 6))
{REPORT}time.sleep(1000)""", "--checkpoint-every", 86400)
    printed(site, "written")
    kill_and_wait([site.processes()["p"]["pid"]])
    site.wait_for_state("p", "resuming")

    with site.start("kill", "p") as command:
        site.kill(site.wait_for_state("p", "exited")["node"])
        assert command.wait(PATIENCE_S) == 0

    assert leftovers(site) == KEPT


def test_the_replay_can_still_read_a_mapped_file_of_a_server(lone):
    (lone.dir / "storage-0/files/table").write_bytes(b"17 routes" * 9999 + os.urandom(40 << 20))
    start(lone, """
import mmap
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
table = mmap.mmap(os.open("/d/table", os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
print("ready")
signal.sigwait([signal.SIGUSR1])
end = time.monotonic() + 2
while time.monotonic() < end: sum(range(10 ** 6))
with open("/tmp/report", "wb") as file: file.write(table[:9 * 9999])
print("written")
time.sleep(1000)""", "--checkpoint-every", 86400)
    printed(lone, "ready")
    lone.run("checkpoint", "p")
    lone.run("kill", "--signal", "USR1", "p")
    printed(lone, "written")
    lone.kill("node-0")
    lone.run("up")

    lone.run("kill", "p", check=False)

    assert leftovers(lone) == KEPT


def test_a_replacement_keeps_those_of_a_process_that_it_ends(lone):
    start(lone, REPORT + IDLE)
    printed(lone, "written")

    lone.run("run", "--replace", "--name", "p", "--", "sh", "-c", "printf 2 > /tmp/second")

    assert leftovers(lone) == [*KEPT, ("tmp/second", b"2")]
    lone.run("run", "--replace", "--name", "p", "--", "sh", "-c", "printf 3 > /tmp/third")
    assert leftovers(lone) == [*KEPT, ("tmp/third", b"3")]


def test_a_replacement_amid_a_replay_keeps_the_earlier_ones_and_a_long_journal(lone):
    start(lone, REPORT + IDLE)
    printed(lone, "written")
    start(lone, """
os.write(os.open("/perdure/journal/j", os.O_WRONLY | os.O_CREAT), bytes(3 << 20))
end = time.monotonic() + 2
while time.monotonic() < end: sum(range(10 ** 6))
print("busy")
time.sleep(1000)""", "--replace", "--checkpoint-every", 86400)
    printed(lone, "busy")
    kill_and_wait([lone.processes()["p"]["pid"]])

    lone.run("run", "--replace", "--name", "p", "--", "sh", "-c", "printf 2 > /tmp/second")

    assert leftovers(lone) == [*KEPT, ("tmp/second", b"2")]
    assert len(lone.run("journal", "p", "j", text=False).stdout) == 3 << 20


def test_a_failed_replacement_hands_them_on(lone):
    start(lone, REPORT + IDLE)
    printed(lone, "written")

    lone.run("run", "--detach", "--replace", "--name", "p", "--", "sh", "-c", "exit 3")
    lone.wait_for_state("p", "exited")
    lone.run("run", "--replace", "--name", "p", "--", "sh", "-c", "printf 3 > /tmp/third")

    assert leftovers(lone) == [*KEPT, ("tmp/third", b"3")]


LEAVER = COUNT + "head -c 100K /dev/zero > /tmp/$n"


def left_by(*runs: int) -> list[tuple[str, bytes]]:
    return [(f"tmp/{run}", bytes(100 << 10)) for run in runs]


def test_a_replacement_of_a_success_drops_only_that_programs_own(lone):
    lone.run("run", "--name", "p", "--", "sh", "-c", LEAVER + "; test $n = 5", check=False)
    for _ in range(4):
        lone.run("restart", "p")
        lone.run("wait", "p", check=False)
    replace = "run", "--replace", "--name", "p"

    assert "--drop-leftovers" in lone.refusal(*replace, "--disk", "1MiB", "--", "true")
    lone.run(*replace, "--", "true")

    assert leftovers(lone) == left_by(1, 2, 3, 4)
    assert "dropped" not in lone.run("events").stdout


def test_each_restart_adds_to_them_and_the_oldest_make_room_only_with_consent(lone):
    lone.run("run", "--name", "p", "--disk", "1MiB", "--", "sh", "-c", LEAVER)
    for _ in range(3):
        lone.run("restart", "p")
        lone.run("wait", "p")

    assert "--drop-leftovers" in lone.refusal("restart", "p")
    assert leftovers(lone) == left_by(1, 2, 3, 4)

    lone.run("restart", "--drop-leftovers", "p")
    lone.run("wait", "p")
    assert leftovers(lone) == left_by(2, 3, 4, 5)

    lone.run("retain", "p", "--disk", "2MiB")
    lone.run("restart", "p")
    lone.run("wait", "p")
    assert leftovers(lone) == left_by(2, 3, 4, 5, 6)


@pytest.mark.parametrize("command", [
    ("upgrade", "p", "--watch", 0),
    ("run", "--detach", "--replace", "--name", "p", "--bundle", BUILD / "python", "--env",
     f"PYTHONPATH={BUILD / 'python'}")
], ids=["upgrade", "replace"])
def test_a_program_whose_successor_would_drop_the_oldest_runs_on(lone, command):
    def code(run: int) -> str:
        return f"""
with open("/tmp/{run}", "wb") as file: file.write(bytes(100 << 10))
print("written {run}")
""" + IDLE

    start(lone, code(1), "--disk", "1MiB")
    printed(lone, "written 1")
    for run in 2, 3, 4:
        lone.run(*command, *python(f"v{run}", code(run)))
        printed(lone, f"written {run}")
    last = python("v5", code(5))

    assert "--drop-leftovers" in lone.refusal(*command, *last)
    assert lone.processes()["p"]["state"] == "running"
    assert leftovers(lone) == left_by(1, 2, 3)

    lone.run(*command, "--drop-leftovers", *last)
    assert leftovers(lone) == left_by(2, 3, 4)


def start_failing_twice(site, *options) -> None:
    site.run("run", "--detach", "--name", "p", "--disk", "1MiB", "--restart", "on-failure",
             *options, "--", "sh", "-c", COUNT + "head -c 300K /dev/zero > /tmp/$n; test $n = 3")


def test_a_restart_after_a_failure_waits_for_room_rather_than_drop_the_oldest(lone):
    start_failing_twice(lone)
    lone.wait_for("p", lambda one: (one["stuck"] or {}).get("cause") == "leftovers")
    assert [name for name, _ in leftovers(lone)] == ["tmp/1", "tmp/2"]

    lone.run("retain", "p", "--disk", "2MiB")

    lone.run("wait", "p")
    assert [name for name, _ in leftovers(lone)] == ["tmp/1", "tmp/2", "tmp/3"]


def test_with_consent_a_restart_after_a_failure_drops_the_oldest_and_reports_it(lone):
    start_failing_twice(lone, "--drop-leftovers")
    lone.run("wait", "p")

    assert [name for name, _ in leftovers(lone)] == ["tmp/2", "tmp/3"]
    assert "leftovers of 1 of its earlier programs are dropped" in lone.run("events").stdout


@pytest.mark.parametrize("options", [(), ("--parallel=2",)])
def test_an_upgrade_keeps_them_and_one_that_is_undone_adds_none(lone, options):
    start(lone, REPORT + IDLE, *options)
    printed(lone, "written")
    lone.refusal("upgrade", "p", "--watch", 3600, "--", "false")
    assert "has left no files" in lone.refusal("leftovers", "p")

    second = "with open('/tmp/second', 'w') as file: file.write('2')\n" + IDLE
    told = lone.run("upgrade", "p", "--watch", 0, *python("v2", second)).stderr
    assert "`perdure leftovers` has" in told and "/tmp/report" in told
    lone.refusal("upgrade", "p", "--watch", 3600, "--", "false")
    lone.kill()
    lone.run("up")
    assert leftovers(lone) == KEPT

    lone.run("kill", "p")
    assert leftovers(lone) == [*KEPT, ("tmp/second", b"2")]


def test_a_restart_keeps_the_latest_though_they_fill_the_limit(lone):
    lone.run("run", "--name", "p", "--disk", "1MiB", "--", "sh", "-c",
             COUNT + "head -c 900K /dev/zero > /tmp/$n")
    lone.run("restart", "p")
    lone.run("wait", "p")

    assert leftovers(lone) == [(f"tmp/{run}", bytes(900 << 10)) for run in (1, 2)]


@pytest.mark.parametrize("commands", [[("pause", "p"), ("kill", "p")],
                                      [("upgrade", "p", "--watch", 3600, "--", "true")]])
def test_large_ones_are_packed_too(lone, commands):
    start(lone, "with open('/tmp/report', 'wb') as file:\n"
                "    for n in range(260): file.write(b'%4d' % n * (1 << 18))\n"
                f"print('written')\n{IDLE}")
    printed(lone, "written")
    for command in commands:
        lone.run(*command)

    is_same = leftovers(lone) == [
        ("tmp/report", b"".join(b"%4d" % n * (1 << 18) for n in range(260)))]
    assert is_same


SPARSE_BYTES = (20 << 30) + 7
PLACES = [0, 65535, *range(1 << 30, 20 << 30, 200_000_001), SPARSE_BYTES - 5]
SPARSE = f"""
for name, places in ("ends-in-bytes", {PLACES}), ("ends-in-a-hole", {PLACES[:-1]}), ("void", []):
    with open(name, "wb") as file:
        file.truncate({SPARSE_BYTES})
        for place in places: os.pwrite(file.fileno(), b"route", place)
os.link("ends-in-bytes", "link")
with open("plain", "w") as file: file.write("17 routes")
"""
MAPPED = """
import mmap
with open("ends-in-bytes", "r+b") as file: view = mmap.mmap(file.fileno(), 4096)
"""


def filled_places(path):
    """Where the word stands in a sparse file, which has nothing else."""
    places, end = [], 0
    with open(path, "rb", 0) as file, contextlib.suppress(OSError):
        while True:
            start = file.seek(end, os.SEEK_DATA)
            end = file.seek(start, os.SEEK_HOLE)
            data = os.pread(file.fileno(), end - start, start)
            assert not data.replace(b"route", b"").strip(b"\0")
            places += [start + found.start() for found in re.finditer(b"route", data)]
    return places


def check_sparse(folder):
    assert (folder / "plain").read_text() == "17 routes"
    assert (folder / "link").samefile(folder / "ends-in-bytes")
    for name, places in ("ends-in-bytes", PLACES), ("ends-in-a-hole", PLACES[:-1]), ("void", []):
        assert (folder / name).stat().st_size == SPARSE_BYTES
        assert filled_places(folder / name) == places


@pytest.mark.parametrize("code, commands", [
    (SPARSE, [("kill", "p")]),
    (SPARSE + MAPPED, [("kill", "p")]),
    (SPARSE + MAPPED, [("pause", "p"), ("kill", "p")]),
    (SPARSE + MAPPED, [("upgrade", "p", "--watch", 3600, "--", "true")]),
], ids=["running", "running and mapped", "paused", "upgraded"])
def test_those_that_are_mostly_holes_are_packed_without_them(lone, tmp_path, code, commands):
    start(lone, f"os.chdir('/tmp')\n{code}print('written')\n{IDLE}", "--disk", "64MiB")
    printed(lone, "written")
    for command in commands:
        lone.run(*command)

    archive = lone.run("leftovers", "p", text=False).stdout
    subprocess.run(["tar", "x"], input=archive, cwd=tmp_path, check=True)
    check_sparse(tmp_path / "tmp")
    with tarfile.open(fileobj=io.BytesIO(archive)) as files:
        files.extractall(tmp_path / "python")
    check_sparse(tmp_path / "python/tmp")


def test_on_a_personal_site_an_upgrade_puts_them_on_the_host(empty_site, prefix):
    empty_site.run("run", "--detach", "--name", "p", "--bundle", BUILD / "python", "--env",
                   f"PYTHONPATH={BUILD / 'python'}", *python("v1", f"""
import tempfile
os.chdir(tempfile.mkdtemp(prefix="{prefix}."))
report = open("report", "wb", 0)
report.write(b"17 routes")
os.symlink("report", "latest")
print(os.getcwd())
{IDLE}"""))
    empty_site.wait_for_lines("p", 2)
    folder = Path(empty_site.run("logs", "p").stdout.split()[1])
    assert not folder.exists()

    empty_site.run("upgrade", "p", "--watch", 0, *python("v2", IDLE))

    assert (folder / "latest").read_text() == "17 routes"


def start_personally(site, code):
    site.run("run", "--detach", "--name", "p", "--bundle", BUILD / "python", "--env",
             f"PYTHONPATH={BUILD / 'python'}", *python("v1", f"{code}\nprint('ready')\n{IDLE}"))
    printed(site, "ready")


def test_an_upgrade_puts_them_on_the_host_with_their_holes(empty_site, prefix):
    start_personally(empty_site, f"import tempfile\nos.chdir(tempfile.mkdtemp(prefix='{prefix}.'))"
                                 f"{SPARSE}{MAPPED}")

    empty_site.run("upgrade", "p", "--watch", 0, *python("v2", IDLE))

    [folder] = prefix.parent.glob(prefix.name + ".*")
    check_sparse(folder)


def test_the_repeat_of_an_interrupted_upgrade_copies_them_once(empty_site, prefix):
    start_personally(empty_site, f"import tempfile; tempfile.mkstemp(prefix='{prefix}.')")
    with upgrading(empty_site, "v2", IDLE, watch=3):
        printed(empty_site, "v2")
    repeat = ["upgrade", "p", "--skip-same", *python("v2", IDLE)]

    empty_site.run(*repeat)
    [report] = prefix.parent.glob(prefix.name + ".*")
    report.unlink()
    empty_site.run(*repeat)
    assert not report.exists()


def test_a_new_programs_own_do_not_keep_its_upgrade_from_being_undone(empty_site, prefix):
    start_personally(empty_site, "")
    failing = f"import tempfile; tempfile.mkstemp(prefix='{prefix}.'); sys.exit(3)"

    empty_site.refusal("upgrade", "p", "--watch", 3600, *python("v2", failing))

    assert empty_site.processes()["p"]["state"] != "exited"

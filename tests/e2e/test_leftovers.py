"""Private files outlast a kill, a restart and an upgrade."""

import io
import tarfile
from pathlib import Path

import pytest
from conftest import BUILD
from test_restart import COUNT
from test_temporary_folders import prefix  # noqa: F401
from test_upgrade_watch import IDLE, printed, python, start, upgrading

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


def test_each_restart_adds_to_them_and_the_oldest_make_room(lone):
    lone.run("run", "--name", "p", "--disk", "1MiB", "--", "sh", "-c",
             COUNT + "head -c 100K /dev/zero > /tmp/$n")
    for _ in range(4):
        lone.run("restart", "p")
        lone.run("wait", "p")

    assert leftovers(lone) == [(f"tmp/{run}", bytes(100 << 10)) for run in (2, 3, 4, 5)]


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


def test_an_upgrade_names_those_that_are_too_sparse_to_pack(lone):
    start(lone, f"open('/tmp/report', 'w').truncate(1 << 30)\n{IDLE}")
    assert "gone: /tmp/report" in lone.run("upgrade", "p", "--watch", 3600, "--", "true").stderr


def test_on_a_personal_site_an_upgrade_puts_them_on_the_host(empty_site, prefix):  # noqa: F811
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


def test_the_repeat_of_an_interrupted_upgrade_copies_them_once(empty_site, prefix):  # noqa: F811
    start_personally(empty_site, f"import tempfile; tempfile.mkstemp(prefix='{prefix}.')")
    with upgrading(empty_site, "v2", IDLE, watch=3):
        printed(empty_site, "v2")
    repeat = ["upgrade", "p", "--skip-same", *python("v2", IDLE)]

    empty_site.run(*repeat)
    [report] = prefix.parent.glob(prefix.name + ".*")
    report.unlink()
    empty_site.run(*repeat)
    assert not report.exists()


def test_a_new_programs_own_do_not_keep_its_upgrade_from_being_undone(
        empty_site, prefix):  # noqa: F811
    start_personally(empty_site, "")
    failing = f"import tempfile; tempfile.mkstemp(prefix='{prefix}.'); sys.exit(3)"

    empty_site.refusal("upgrade", "p", "--watch", 3600, *python("v2", failing))

    assert empty_site.processes()["p"]["state"] != "exited"

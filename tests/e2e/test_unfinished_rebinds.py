"""The rebind of a replicated server loses nothing, whatever happens between it and its repeat."""

import shutil
import signal
import subprocess

import payments
import pytest
from conftest import eventually
from injection import run_with_fault
from payments import balance, pay
from site_files import edit

site = payments.site_with_accounts

RETIRED = "node-?/copies/retired/*/server.db"
# Preloaded into a rebind. This kills it at STAGE.
KILLER = """
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int has_data;
static void reach(const char* stage) { if (has_data && !strcmp(stage, STAGE)) raise(SIGKILL); }
int mkdir(const char* path, unsigned mode) {
  has_data |= strstr(path, "/converting") != 0;
  return reach("fetched"), syscall(SYS_mkdirat, AT_FDCWD, path, mode);
}
int rename(const char* from, const char* to) {
  int result = syscall(SYS_renameat, AT_FDCWD, from, AT_FDCWD, to);
  if (strstr(to, "/unfinished") && !strcmp("begun", STAGE)) raise(SIGKILL);
  return result;
}
int listen(int fd, int backlog) { return reach("bound"), syscall(SYS_listen, fd, backlog); }
int accept4(int fd, void* address, void* size, int flags) {
  return reach("sending"), syscall(SYS_accept4, fd, address, size, flags);
}
"""


def interrupt_rebind(site, stage):
    """Gives the place to which it then moves the server's folder, as if its machine were lost."""
    killer = site.work / "killer.so"
    subprocess.run(["cc", "-shared", "-fPIC", f'-DSTAGE="{stage}"', "-x", "c", "-", "-o", killer],
                   input=KILLER, text=True, check=True)
    env = {**site.env, "LD_PRELOAD": str(killer), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    rebind = site.run("server", "rebind", "ledger-0", env=env, check=False)
    assert rebind.returncode == -signal.SIGKILL, rebind.stderr
    shutil.rmtree(site.work / "away", ignore_errors=True)
    return (site.dir / "ledger-0").rename(site.work / "away")


def put_back(site, folder):
    shutil.rmtree(site.dir / "ledger-0")
    folder.rename(site.dir / "ledger-0")


def stop(site):
    site.run("down", "--only", "ledger-0")


@pytest.mark.parametrize("stages", ["bound", "sending", "sending sending"])
def test_another_machine_goes_on_from_the_copies_that_it_retired(site, stages):
    stop(site)
    site.run("server", "rebind", "ledger-0")
    pay(site.up(), 5)
    stop(site)
    for stage in stages.split():
        interrupt_rebind(site, stage)
    # The shards have retired both earlier volumes, so there is a choice.
    eventually(lambda: len({copy.parent.name for copy in site.dir.glob(RETIRED)}) >= 2)

    assert "retired" in site.run("server", "rebind", "ledger-0").stdout

    assert balance(site.up()) == 5


def test_a_start_there_leaves_no_empty_data_for_the_repeat(site):
    pay(site, 5)
    stop(site)
    interrupt_rebind(site, "bound")

    assert "server rebind ledger-0" in site.refusal("up")
    site.run("server", "rebind", "ledger-0")

    assert balance(site.up()) == 5


def test_a_server_that_has_served_since_does_not_go_back_to_retired_copies(site):
    edit(site, "pinned = false", 'pinned = ["ledger-0"]')
    stop(site)
    site.run("server", "rebind", "ledger-0")
    pay(site.up(), 5)
    stop(site)
    shutil.rmtree(site.dir / "ledger-0")

    assert "starts empty" in site.run("server", "rebind", "ledger-0").stdout


@pytest.mark.parametrize("stage, is_rebound", [
    ("fetched", False), ("fetched", True), ("bound", True), ("sending", True)])
def test_its_data_does_not_replace_what_was_confirmed_since(site, stage, is_rebound):
    stop(site)
    folder = interrupt_rebind(site, stage)
    if is_rebound:
        site.run("server", "rebind", "ledger-0")
    pay(site.up(), 5)
    stop(site)
    put_back(site, folder)
    assert "repeat it" in site.refusal("up")

    assert "called off" in site.refusal("server", "rebind", "ledger-0")

    assert balance(site.up()) == 5
    assert any(site.dir.glob("ledger-0.pinned*/server.db"))


@pytest.mark.parametrize("stage", ["fetched", "bound", "sending"])
def test_a_repeat_goes_on_from_the_backup_that_was_put_there(site, stage):
    stop(site)
    site.run("server", "back-up", "ledger-0", "backup")
    pay(site.up(), 5)
    stop(site)
    put_back(site, site.work / "backup")
    interrupt_rebind(site, stage).rename(site.dir / "ledger-0")

    site.run("server", "rebind", "ledger-0")

    assert balance(site.up()) == 0


def test_a_repeat_goes_on_from_a_backup_that_the_first_try_left_unchanged(site):
    stop(site)
    site.run("server", "back-up", "ledger-0", "backup")
    pay(site.up(), 5)
    stop(site)
    put_back(site, site.work / "backup")
    interrupt_rebind(site, "begun").rename(site.dir / "ledger-0")

    site.run("server", "rebind", "ledger-0")

    assert balance(site.up()) == 0


def test_a_repeat_finishes_a_rebind_that_failed_to_move_its_copy(site):
    pay(site, 5)
    stop(site)
    first = run_with_fault(site, "rename", "error=EIO", "server", "rebind", "ledger-0",
                           paths=(site.dir / "ledger-0/fetching/server.db",))
    assert "cannot rename" in first.stderr

    site.run("server", "rebind", "ledger-0")

    assert balance(site.up()) == 5


def test_an_empty_database_does_not_replace_the_copies(site):
    pay(site, 5)
    stop(site)
    (site.dir / "ledger-0/server.db").touch()

    for _ in range(2):
        assert "holds no server's data" in site.refusal("server", "rebind", "ledger-0")

    (site.dir / "ledger-0/server.db").unlink()
    site.run("server", "rebind", "ledger-0")
    assert balance(site.up()) == 5

"""The Debian packages, unpacked by an ordinary user. tools/check-install installs them for real."""

import re
import shutil
import subprocess

import pytest
from conftest import BUILD, SANITIZED
from reader import Reader, check_first_example

pytestmark = [pytest.mark.xdist_group("package"),
              pytest.mark.skipif(SANITIZED, reason="a sanitized build is not for packaging")]


@pytest.fixture(scope="module")
def user():
    reader = Reader()
    try:
        subprocess.run(["cpack", "--config", BUILD / "CPackConfig.cmake", "-B",
                        reader.home / "made", "-D", "CPACK_COMPONENTS_ALL=main"], check=True)
        reader.run("dpkg-deb --extract made/perdure_*.deb root && PATH=~/root/usr/bin:$PATH")
        yield reader
    finally:
        reader.leave()


def test_the_readmes_first_example_survives_a_crash(user):
    check_first_example(user)


def test_every_library_that_the_command_loads_is_a_dependency(user):
    depends = re.findall(r"(?:^|, )([^ ,\n]+)", user.run("dpkg-deb -f made/perdure_*.deb Depends"))
    needed = re.findall(r"NEEDED +(\S+)", user.run("objdump -p root/usr/bin/perdure"))

    assert needed
    for library in needed:
        owner = user.run(f"dpkg -S '*/x86_64-linux-gnu/{library}'").split(":")[0]
        names = user.run(f"dpkg-query -W -f '${{Package}}, ${{Provides}}' {owner}")
        assert set(re.split(", | ", names)) & set(depends), library


def test_the_python_module_works_under_the_packaged_command(user):
    user.run("PERDURE_DIR=notes PYTHONPATH=~/root/usr/lib/python3/dist-packages "
             "perdure run --name py -- "
             """python3 -c 'import perdure; perdure.journal("notes").append("hello")'""")

    assert user.run("perdure journal --dir notes py notes") == "hello"


def test_systemd_accepts_the_units_and_perdure_their_commands(user):
    units = sorted((user.home / "root/usr/lib/systemd/system").iterdir())
    for unit in [*units, user.home / "root/usr/share/systemd/user/perdure.service"]:
        text = unit.read_text()
        # systemd looks for the command where the package would have put it.
        copy = user.home / unit.name
        copy.write_text(text.replace("=perdure ", f"={user.home}/root/usr/bin/perdure "))
        assert user.run(f"systemd-analyze verify --man=no {copy}") == ""
        for command in re.findall(r"^Exec(?:Start|Stop)=(.*--site.*)", text, re.MULTILINE):
            status, output = user.attempt(command.replace("/etc/perdure", "absent"))
            assert status == 1 and "there is no site at" in output
    assert len(units) == 10


def test_each_part_is_ordered_so_that_a_stop_of_the_target_waits_for_it(user):
    parts = list((user.home / "root/usr/lib/systemd/system").glob("*.service"))

    assert parts and all("After=perdure.target" in unit.read_text().split() for unit in parts)


def test_logins_and_jobs_wait_for_a_storage_servers_locks(user):
    unit = (user.home / "root/usr/lib/systemd/system/perdure-storage@.service").read_text()

    assert "Type=notify" in unit.split()
    assert re.search(r"^Before=systemd-user-sessions.service cron.service", unit, re.MULTILINE)


def test_the_man_page_is_found_and_has_no_warning(user):
    page = user.run("MANWIDTH=100 man --warnings perdure")

    assert page.startswith("PERDURE(1)") and "warning" not in page
    assert "perdure ledger transfer customer carrier 1250 --memo 'route 7'" in page


def test_bash_completes_with_the_packaged_script(user):
    offered = user.run("source root/usr/share/bash-completion/completions/perdure\n"
                       "COMP_WORDS=(perdure ledger tr) COMP_CWORD=2\n"
                       '_perdure perdure; echo "${COMPREPLY[@]}"')

    assert offered == "transfer\n"


def test_zsh_completes_with_the_packaged_script(user):
    script, = (user.home / "root/usr/share/zsh").rglob("_perdure")
    # Outside the line editor, these two builtins refuse to run.
    offered = user.run("zsh -f -c 'compset() false; compadd() print -l ${(P)2}\n"
                       f"words=(perdure ledger tr) CURRENT=3; source {script}'")

    assert offered == "transfer\n"


def test_the_example_site_file_is_accepted(user):
    folder = user.home / "example"
    folder.mkdir()
    shutil.copy(user.home / "root/usr/share/perdure/examples/site.toml", folder)

    # It names no real machine, and this is refused before any is contacted.
    assert "has no machine named 'x'" in user.attempt("perdure up --dir example --machine x")[1]

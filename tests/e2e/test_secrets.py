"""What programs, and other users of a machine, must not be able to read."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from conftest import BUILD, Site, eventually


@pytest.fixture
def open_site():
    """Programs see its folder, and have the rights to all in it that a site's owner would."""
    parent = "/var/lib" if os.geteuid() == 0 else BUILD
    folder = Path(tempfile.mkdtemp(prefix="secrets-", dir=parent))
    folder.chmod(0o755)
    site = Site(folder)
    site.env["HOME"] = str(site.work)
    yield site.up(nodes=1)
    site.tear_down()
    shutil.rmtree(folder)


def read_by_a_program(site, file):
    for path in (file, *file.parents[:2]):
        path.chmod(0o755)
    return site.run("run", "--", "cat", file, check=False).stdout


def test_a_file_that_site_toml_names_for_a_url_is_hidden_though_it_is_replaced(open_site):
    url, plain = open_site.work / "url", open_site.work / "plain"
    plain.write_text("no secret")
    with open(open_site.dir / "site.toml", "a") as file:
        file.write(f'[redis]\nqueue-0 = "file:{url}"\n')
    open_site.run("down")
    open_site.run("up", "--except", "queue-0")

    for password in ("first", "second"):
        (open_site.work / "draft").write_text(f"redis://:{password}@127.0.0.1:1")
        (open_site.work / "draft").rename(url)
        assert read_by_a_program(open_site, url) == ""
    assert read_by_a_program(open_site, plain) == "no secret"
    assert open_site.run("run", "--bundle", open_site.work, "--", "ls", open_site.work
                         ).stdout == "plain\n"


def test_the_files_of_a_server_that_starts_after_the_node_are_hidden(open_site):
    work = open_site.work
    (work / "url").write_text(f"postgresql://127.0.0.1:1/books?passfile={work}/passwords")
    for name in ("passwords", ".pgpass"):
        (work / name).write_text("*:*:*:*:secret")
    assert read_by_a_program(open_site, work / "passwords") != ""

    with open_site.start("serve", "ledger", "--name", "ledger-9", "--postgres", "file:url") as late:
        try:
            eventually(lambda: "wait for its database" in late.stderr.readline())
            for file in (work / "url", work / "passwords", work / ".pgpass",
                         open_site.dir / "ledger-9/part.json"):
                assert read_by_a_program(open_site, file) == "", file
        finally:
            late.kill()


@pytest.mark.parametrize("kind, option, url", [
    ("ledger", "--postgres", "postgresql://127.0.0.1:1/books?passfile={}/pass%20words"),
    ("ledger", "--postgres", "service=books hostaddr=127.0.0.1 port=1"),
    ("queue", "--redis", "rediss://127.0.0.1:1?cert={}/pass%20words")])
def test_a_secret_file_is_hidden_however_it_is_named(open_site, kind, option, url):
    secret = open_site.work / "pass words"
    secret.write_text("*:*:*:*:secret")
    services = f"[books]\npassfile={secret}\n" if "service" in url else ""
    (open_site.work / ".pg_service.conf").write_text(services)
    assert read_by_a_program(open_site, secret) != ""

    with open_site.start("serve", kind, "--name", "late", option,
                         url.format(open_site.work)) as late:
        try:
            eventually(lambda: "wait for its database" in late.stderr.readline())
            assert read_by_a_program(open_site, secret) == ""
        finally:
            late.kill()


@pytest.mark.parametrize("option", [["--env", "A=hunter2"], ["--env=A=hunter2"], ["-eA=hunter2"]])
def test_a_variables_value_is_not_in_the_process_list(lone, option):
    with lone.start("run", *option, "sh", "-c", 'echo "$A $0"; cat', "A=hunter2",
                    stdin=subprocess.PIPE) as run:
        assert run.stdout.readline() == "hunter2 A=hunter2\n"
        # The program's own arguments show, as they would without Perdure.
        assert Path(f"/proc/{run.pid}/cmdline").read_text().count("hunter2") == 1


def test_a_part_that_is_added_under_a_served_root_is_not_served(lone):
    lone.run("down")
    toml = lone.dir / "site.toml"
    toml.write_text(f'{toml.read_text()}\n[roots]\nstorage-1 = "{lone.dir}"\n'.replace(
        '"storage-0"', '"storage-0", "storage-1"'))
    (lone.dir / "plain").write_text("no secret")
    lone.run("up")

    toml.write_text(toml.read_text().replace('"ledger-0"', '"ledger-0", "ledger-1"'))
    lone.run("up")

    assert lone.run("storage", "cat", "--server", "storage-1", "plain").stdout == "no secret"
    assert "the site itself" in lone.refusal("storage", "cat", "--server", "storage-1",
                                             "ledger-1/part.json")


def test_a_password_file_is_hidden_where_its_server_has_never_run(open_site):
    passwords = open_site.work / "passwords"
    passwords.write_text("*:*:*:*:secret")
    assert read_by_a_program(open_site, passwords) != ""

    with open(open_site.dir / "site.toml", "a") as file:
        file.write(f'[postgres]\nledger-0 = "postgresql://127.0.0.1:1/b?passfile={passwords}"\n')

    eventually(lambda: read_by_a_program(open_site, passwords) == "", "the node to hide it")
    open_site.run("down")
    shutil.rmtree(open_site.dir / ".private")
    open_site.run("up", "--except", "ledger-0")
    assert read_by_a_program(open_site, passwords) == ""


def test_a_gateways_private_key_is_hidden_once_site_toml_names_it(open_site):
    key = open_site.work / "tls.key"
    key.write_text("secret")
    assert read_by_a_program(open_site, key) != ""

    toml = open_site.dir / "site.toml"
    toml.write_text(toml.read_text().replace('"node-0"', '"node-0", "gateway-0"') + f"""[gateways]
gateway-0 = {{ port = 8443, certificate = "tls.crt", private_key = "{key}" }}
""")

    eventually(lambda: read_by_a_program(open_site, key) == "", "the node to hide it")


def test_backups_and_copies_of_a_site_are_hidden_wherever_they_are(site, make_site, host_folder):
    site.run("ledger", "open", "a-secret", 1)
    site.run("run", "--detach", "--env", "TOKEN=a-secret", "--", "sleep", 1000)
    site.run("backup", "whole")
    site.run("down", "--only", "ledger-0")
    site.run("server", "back-up", "ledger-0", "ledger")
    site.run("down")
    site.run("up", "--nodes=1", "--dir", "other")
    site.run("down", "--dir", "other")
    plain = ["own/server.db", "own/manifest", "own/key", "own/lock", "own/format-1",
             "own/" + "0" * 32]
    (site.work / "own").mkdir()
    for name in [*plain, "other/node-0/store/note"]:
        (site.work / name).write_text("a-secret 0123456789abcdef")
    secrets = ["-e", "a-secret", "-e", (site.work / "other/key").read_text().split()[-1]]
    copy = host_folder / "copy"
    subprocess.run(["mv", site.work, copy], check=True)
    site.work.mkdir()
    subprocess.run(["chmod", "-R", "a+rX", copy], check=True)
    personal = make_site()

    for way in ([], ["--bundle", copy], ["--mount", f"{copy}=storage-0:{copy}"]):
        found = personal.run("run", *way, "--", "grep", "-rl", *secrets, copy, check=False).stdout
        assert sorted(found.split()) == sorted(str(copy / name) for name in plain), way
    assert "own folders" in personal.refusal("run", "--bundle", personal.dir / "node-0/store",
                                             "--", "true")


def test_no_mount_shows_the_key_after_a_link_on_its_way_has_changed(empty_site):
    site, work = empty_site, empty_site.work
    site.run("run", "--", "true")
    site.run("down")
    (work / "1").mkdir()
    (site.dir / "key").rename(work / "1/key")
    (work / "current").symlink_to("1")
    (site.dir / "key").symlink_to(work / "current/key")
    assert "Permission denied" in site.refusal("run", "--", "cat", "current/key")

    shutil.copytree(work / "1", work / "2")
    (work / "next").symlink_to("2")
    (work / "next").rename(work / "current")

    for folder in ("current", "1"):
        assert "Permission denied" in site.refusal("run", "--", "cat", f"{folder}/key")


def test_a_program_reads_no_core_or_saved_journal_but_a_copy_that_it_is_given(empty_site):
    site, work = empty_site, empty_site.work
    site.run("run", "--detach", "--name", "job", "--", "sh", "-c",
             "echo a-secret > /perdure/journal/notes; echo ready; sleep 1000")
    site.wait_for_lines("job", 1)
    site.run("journal", "job", "--into", "saved")
    for name in ("new.core", "unmarked.core"):
        site.run("core", "job", "-o", name)
    (work / "new.core").rename(work / "renamed")
    subprocess.run("cp unmarked.core next && mv next unmarked.core && cp saved/job/notes given",
                   shell=True, check=True, cwd=work)

    for name in ("renamed", "unmarked.core", "saved/job/notes"):
        assert "Permission denied" in site.refusal("run", "--", "cksum", name)
    assert site.run("run", "--", "cat", "given").stdout == "a-secret\n"

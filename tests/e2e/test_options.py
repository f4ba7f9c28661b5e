"""An option that cannot be honoured is refused, and nothing is done."""

import re
import shlex

from conftest import ROOT

NONSENSE = {
    "N": ["-1", "nan", "inf", "0x10", "1" * 25, "3x"],
    "SECONDS": ["-1", "0", "nan", "1e30"],
    "SIZE": ["-1", "-1GiB", "nan", "0x10", "1" * 25, "99999999999GiB", "KiB", "b", " KiB"],
    "AGE": ["-1s", "nan", "5", "1" * 25 + "s", "d"],
    "TIME": ["-1", "nan", "1e30"],
    "PORT": ["-1", "65536"],
    "ID": ["-1", "0"],
}


def options_with_values():
    for section in (ROOT / "docs/reference.md").read_text().split("\n## perdure ")[1:]:
        command = section.split("\n")[0].split()
        for option, kind in re.findall(r"^\| `(?:-\w, )?(--[\w-]+) (\S+)`", section, re.MULTILINE):
            yield command, option, kind


def test_no_option_takes_an_empty_value_or_a_number_that_is_none(empty_site):
    tried = set()
    for command, option, kind in options_with_values():
        tried.add(kind)
        for value in NONSENSE.get(kind, []) + ([] if option == "--memo" else [""]):
            words = [f"{option}={value}"] if value else [option, value]
            done = empty_site.run(*command, *words, check=False)
            assert done.returncode == 2 and option in done.stderr, (command, words, done.stderr)
    assert "needs a ledger" in empty_site.refusal("up", "--ledger", 0, "--postgres", "file:url")
    assert tried > set(NONSENSE) and not empty_site.dir.exists()


def test_a_mistyped_or_empty_folder_stands_for_no_other_site(empty_site, tmp_path):
    for command in (["run", "--", "true"], ["resume"]):
        assert "there is no site" in empty_site.refusal(command[0], "--dir", "sight", *command[1:])
    assert not (empty_site.work / "sight").exists()

    done = empty_site.run("up", "--no-wait", "--only", "names-9", check=False,
                          env={**empty_site.env, "PERDURE_DIR": ""})
    assert done.returncode == 1 and "PERDURE_DIR is empty" in done.stderr
    assert not (tmp_path / "state").exists()


def test_a_url_that_could_never_work_makes_no_site(empty_site):
    (empty_site.work / "url").write_text("garbage")
    for option in ("--redis", "--postgres"):
        for url in ("garbage", "http://127.0.0.1/x", "file:url", "file:missing"):
            empty_site.refusal("up", option, url)
            assert not empty_site.dir.exists(), (option, url)


def test_what_cannot_be_honoured_starts_nothing(lone):
    lone.run("storage", "mkdir", "there")
    lone.run("storage", "put", "-", "file", input="")
    for options, cause in {
            "--memory 0": "at least", "--disk 0": "at least",
            "--workdir /nowhere": "no such folder", "--workdir /etc/passwd": "no such folder",
            "--workdir /var/tmp/only-here": "private /tmp",
            "--mount /m=storage-0 --workdir /m/missing": "/missing on storage-0",
            "--mount /m=storage-0:missing": "/missing on storage-0",
            "--mount /m=storage-0:file": "/file on storage-0",
            "--mount /m=storage-0:missing:ro": "/missing on storage-0",
            "--mount /m=queue-0": "not a storage server", "--mount /m=:there": "no server",
            "--dir a --site b": "not both", "--name ''": "empty",
            "--name= --replace": "nothing follows",
            "--mount /m=storage-0:": "is not /PATH=SERVER",
            "--mount /perdure/journal=storage-0": "of its own"}.items():
        assert cause in lone.refusal("run", *shlex.split(options), "--", "true"), options
    assert lone.processes() == {}
    assert "excludes" in lone.refusal("upgrade", "p", "--cancel", "--env", "A=1")

    done = lone.run("run", "--mount", "/m=storage-0", "--workdir", "/m/there", "--", "sh", "-c",
                    'pwd; echo "[$0]"', "")
    assert done.stdout == "/m/there\n[]\n"


def test_a_repeated_run_cannot_change_a_variable(lone):
    for value, status in [(1, 0), (1, 0), (2, 1)]:
        done = lone.run("run", "--detach", "--name", "p", "--env", f"A={value}", "--", "sleep",
                        1000, check=False)
        assert done.returncode == status


def test_a_number_with_a_leading_zero_is_decimal(lone):
    started = lone.run("run", "--detach", "--name", "p", "--count", "010", "--", "true")
    assert started.stdout == "p-0 to p-9\n"


def test_a_pattern_in_brackets_is_no_list(lone):
    for name in ("1", "2", "12"):
        lone.run("run", "--name", name, "--", "true")

    lone.run("rm", "--purge", "--yes", "[12]")

    assert [one["name"] for one in lone.json("ps")["processes"]] == ["12"]
    for words in (["--only", "[q]ueue-[0]"], ["--only=[l]edger-[0]"]):
        assert "Stopped 1 of" in lone.run("down", *words).stdout

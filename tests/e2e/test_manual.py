"""The man page, the reference and completion, which are made from the commands' definitions."""

import re

import pytest


def test_the_manuals_have_every_command_and_option_that_help_has(empty_site):
    reference = empty_site.run("manual", "--markdown").stdout
    man_page = empty_site.run("manual").stdout.replace("\\-", "-")

    def check(*command):
        text = empty_site.run(*command, "--help").stdout
        name = " ".join(["perdure", *command])
        if command:
            section = reference.split(f"\n## {name}\n")[1].split("\n## ")[0]
            passage = re.split(rf"\n\.SS {name}\b", man_page)[1].split("\n.SS ")[0]
            for option in re.findall(r"^  (?:-\w, )?(--[\w-]+)", text, re.MULTILINE):
                wanted = "[SITE]" if option in ("--dir", "--site") else option
                assert option == "--help" or (wanted in section and wanted in passage), name
        listed = text.partition("Subcommands:")[2].split("\n\n")[0]
        return 1 + sum(check(*command, inner) for inner in re.findall(r"(?m)^  (\S+)", listed))

    assert check() == reference.count("\n## perdure ") + 1


def test_a_values_name_is_whole_though_it_holds_a_colon(empty_site):
    for command in (["run", "--help"], ["manual", "--markdown"]):
        text = empty_site.run(*command).stdout
        assert "--publish [NODE_PORT:]PORT" in text and "--mount /PATH=SERVER[:FOLDER]" in text
    assert "--read SERVER:/FOLDER" in empty_site.run("token", "create", "--help").stdout


@pytest.fixture
def offered(empty_site):
    def ask(line):
        words = line.replace(" ", "\n") + "\n"
        # A line that names a site must be the only thing that does.
        env = {**empty_site.env, "PERDURE_DIR": ""} if "--dir" in line else empty_site.env
        return empty_site.run("complete", input=words, env=env).stdout.split()

    return ask


def test_commands_and_options_complete_with_no_site(empty_site, offered):
    assert {"run", "ledger"} <= set(offered("")) and "complete" not in offered("")
    assert offered("ledger --help tr") == ["transfer"]
    assert offered("run --name up --checkp") == ["--checkpoint-every"]
    assert offered("run -- ./solver --checkp") == offered("run ./solver --checkp") == []
    assert offered("logs ") == offered("up --only ") == offered("up --dir ") == []
    assert not empty_site.dir.exists()


def test_a_sites_names_complete(lone, offered):
    for name in ("plan-1", "plan-2", "other"):
        lone.run("run", "--name", name, "--", "true")

    assert offered(f"rm --dir {lone.dir} other pl") == ["plan-1", "plan-2"]
    assert offered(f"logs --dir = {lone.dir} o") == ["other"]
    assert offered(f"down --dir={lone.dir} --only n") == ["names-0", "node-0"]
    assert offered(f"run --dir {lone.dir} --grant ") == ["ledger-0", "queue-0", "storage-0"]
    assert offered(f"node retire --dir {lone.dir} ") == ["node-0"]
    assert offered(f"drain --dir {lone.dir} ") == ["node-0", "rack-0"]
    assert {"other", "ledger-0"} <= set(offered(f"events --dir {lone.dir} "))
    assert offered(f"upgrade --dir {lone.dir} other -- ") == []

"""What `up` says, and leaves behind, when it cannot start a site."""

import re
import socket

import pytest
from conftest import eventually


@pytest.mark.parametrize("options, complaint", [
    (("--only", "nosuch"), "no part 'nosuch'"),
    (("--nodes", 2, "--except", "node-2"), "no part 'node-2'"),
    (("--postgres", "postgresql://127.0.0.1:99999/books"), "from 1 to 65535"),
    (("--postgres", "host=127.0.0.1,127.0.0.1 port=1,0"), "from 1 to 65535"),
    (("--postgres", "host=127.0.0.1 port=x"), "from 1 to 65535")])
def test_a_refused_up_makes_no_site(empty_site, options, complaint):
    assert complaint in empty_site.refusal("up", "--no-wait", *options)
    assert not (empty_site.dir / "site.toml").exists()


@pytest.mark.parametrize("words, named", [
    (("up", "--postgre", "postgresql://me:hunter2@127.0.0.1:1/books"), "--postgre"),
    (("up", "--rediss=redis://:hunter2@127.0.0.1:1"), "--rediss"),
    (("up", "--pg", "host=127.0.0.1 port=1 password=hunter2"), "--pg"),
    (("up", "--nodes=redis://:hunter2@127.0.0.1:1"), "--nodes"),
    (("ps", "--evn", "TOKEN=hunter2"), "--evn")])
def test_a_mistyped_option_is_named_without_its_secret(empty_site, words, named):
    complaint = empty_site.refusal(*words)
    assert named in complaint
    assert "hunter2" not in complaint


def test_up_and_status_say_what_a_server_waits_for(empty_site):
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        url = f"redis://127.0.0.1:{closed.getsockname()[1]}"
        reason = "it waits for its database"

        empty_site.run("up", "--no-wait", "--redis", url)

        eventually(lambda: f"queue-0 is not registered: {reason}"
                   in empty_site.refusal("up", "--timeout", 1), "the reason")
        assert reason in empty_site.run("status", check=False).stdout


@pytest.mark.pinned
def test_up_and_status_say_why_a_server_is_not_admitted(empty_site):
    site = empty_site.up(nodes=4)
    site.run("ledger", "open", "customer", 100)
    site.kill("node-1", "node-2", "node-3", "ledger-0")

    eventually(lambda: "ledger-0 is not registered: " in (
        said := site.refusal("up", "--only", "ledger-0", "--timeout", 1)) and "shard" in said,
        "the reason")
    assert re.search("ledger-0.*shard", site.run("status", check=False).stdout)

"""The small clients: `perdure ledger`, `perdure queue` and `perdure storage`."""

import os
import random

import pytest


@pytest.fixture
def site(empty_site):
    return empty_site.up(nodes=1, ledger=2)


def test_a_transfer_moves_money_and_leaves_an_entry(site):
    site.run("ledger", "open", "customer", "0100")
    site.run("ledger", "open", "carrier")
    site.run("ledger", "transfer", "customer", "carrier", 30, "--memo", "route 7")

    assert site.run("ledger", "balance", "customer").stdout == "70\n"
    assert site.json("ledger", "balance", "carrier")["cents"] == 30
    [entry] = site.json("ledger", "entries", "--account", "carrier")["entries"]
    assert (entry["from"], entry["cents"], entry["memo"]) == ("customer", 30, "route 7")
    assert '"route 7"' in site.run("ledger", "entries").stdout
    assert site.json("ledger", "entries", "--process", "plan-7")["entries"] == []
    assert site.json("ledger", "entries", "--server", "ledger-1")["entries"] == []


def test_a_refused_transfer_says_why_and_moves_nothing(site):
    site.run("ledger", "open", "customer", 100)
    site.run("ledger", "open", "carrier")

    assert "holds only 100" in site.refusal("ledger", "transfer", "customer", "carrier", 101)
    assert "'nobody'" in site.refusal("ledger", "transfer", "customer", "nobody", 1)
    assert "whole number" in site.refusal("ledger", "transfer", "customer", "carrier", "12.50")
    assert "no ledger server" in site.refusal("ledger", "balance", "x", "--server", "queue-0")
    assert site.json("ledger", "balance", "customer")["cents"] == 100


def test_a_server_that_has_never_run_is_not_called_unknown(empty_site):
    empty_site.run("up", "--except", "ledger-0")

    assert "ledger-0 has never registered" in empty_site.refusal("ledger", "balance", "x")
    assert "no server is named" in empty_site.refusal("ledger", "balance", "x", "--server", "y")


def test_messages_leave_a_queue_in_order(site):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="north\r\n\nwest")
    site.run("queue", "enqueue", "jobs", "[south,east]")
    site.run("queue", "enqueue", "jobs", "-", input="two\nlines\n")
    assert site.json("queue", "length", "jobs") == {"waiting": 4, "taken": 0}

    assert site.json("queue", "dequeue", "jobs")["body"] == "north"
    assert site.run("queue", "dequeue", "jobs").stdout == "west"
    assert site.run("queue", "dequeue", "jobs").stdout == "[south,east]"
    assert site.run("queue", "dequeue", "jobs").stdout == "two\nlines\n"
    assert "empty" in site.refusal("queue", "dequeue", "jobs")


def test_a_list_of_jobs_may_be_saved_in_any_editor(site):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="\ufeffnorth \r\n \t\r\nsüd\rwest")
    refused = site.run("queue", "enqueue", "jobs", "--lines", "-", input="e\0a\0", check=False)

    assert refused.returncode == 1 and "save it as UTF-8" in refused.stderr
    assert site.json("queue", "length", "jobs")["waiting"] == 3
    assert [site.json("queue", "dequeue", "jobs")["body"] for _ in range(3)] == [
        "north", "süd", "west"]


def test_a_message_that_cannot_be_written_out_stays_queued(site):
    site.run("queue", "enqueue", "jobs", "north")
    with open("/dev/full", "w") as full:
        assert site.run("queue", "dequeue", "jobs", stdout=full, check=False).returncode == 1
    assert site.json("queue", "length", "jobs") == {"waiting": 1, "taken": 0}


def test_a_file_larger_than_one_call_comes_back_whole(site):
    data = random.Random(1).randbytes(2_500_000)
    (site.work / "big").write_bytes(data)
    site.run("storage", "mkdir", "-p", "/a/b")
    site.run("storage", "put", "big", "/a/b")
    site.run("storage", "get", "a/b/big", "copy")

    assert (site.work / "copy").read_bytes() == data
    [entry] = site.json("storage", "ls", "/a/b/")["entries"]
    assert (entry["name"], entry["type"], entry["size"]) == ("big", "file", len(data))


def test_getting_a_file_onto_itself_keeps_it(site):
    served = site.dir / "storage-0/files/plan"
    served.write_text("north")
    served.chmod(0o640)

    site.run("storage", "get", "plan", served.parent)

    assert (served.read_text(), served.stat().st_mode & 0o777) == ("north", 0o640)
    assert list(served.parent.iterdir()) == [served]
    assert site.run("storage", "get", "plan", "/dev/stdout").stdout == "north"


def describe_tree(top):
    def describe(path):
        if path.is_symlink():
            return os.readlink(path)
        status = path.stat()
        return (status.st_mode, path.is_file() and (status.st_mtime_ns, path.read_bytes()))
    return {str(path.relative_to(top)): describe(path) for path in top.rglob("*")}


def test_a_tree_is_put_listed_got_and_removed_whole(site):
    tree = site.work / "plans"
    for folder in ("empty", "deep/er", "many"):
        (tree / folder).mkdir(parents=True)
    for number in range(600):
        (tree / "many" / str(number)).write_text("x" * number)
    (tree / "deep/er/holes").write_bytes(bytes(1 << 20) + b"middle" + bytes(2 << 20))
    (tree / "deep/er/holes").chmod(0o500)
    (tree / "deep/er").chmod(0o555)
    (tree / "link").symlink_to("../nowhere")
    assert "with -r" in site.refusal("storage", "put", "plans")

    site.run("storage", "put", "-r", "plans/", "/")
    site.run("storage", "get", "-r", "plans", "copy")

    assert describe_tree(site.work / "copy") == describe_tree(tree)
    listed = site.json("storage", "ls", "-r", "plans")["entries"]
    assert sorted(entry["name"] for entry in listed) == sorted(describe_tree(tree))
    assert "/plans/deep/er/holes" in site.refusal("storage", "rm", "-r", "plans/deep")
    site.run("storage", "rm", "-r", "plans/many")
    assert "many" not in site.run("storage", "ls", "-r").stdout


def test_a_tree_merges_into_a_folder_and_a_failure_leaves_no_draft(site):
    (site.work / "new").mkdir()
    for name in "ab":
        (site.work / "new" / name).write_text("new")
    site.run("storage", "put", "-", "a", input="old")
    site.run("storage", "mkdir", "b")

    assert "/b: Is a directory" in site.refusal("storage", "put", "-r", "new/.", "/")

    assert site.run("storage", "cat", "a").stdout == "new"
    assert [entry["name"] for entry in site.json("storage", "ls")["entries"]] == ["a", "b"]


def test_input_that_never_ends_or_is_too_long_is_refused_and_adds_nothing(lone):
    for options, limit in ([], "a message"), (["--lines"], "the list"):
        with open("/dev/zero") as endless:
            said = lone.refusal("queue", "enqueue", "jobs", *options, "-", stdin=endless)
        assert f"{limit} holds at most" in said
    assert "none was added" in lone.refusal("queue", "enqueue", "jobs", "--lines", "-",
                                            input="short\n" + "x" * (2 << 20))
    assert "holds at most" in lone.refusal("status", "--site", "/dev/zero")

    assert lone.run("queue", "length", "jobs").stdout == "0 waiting, 0 taken\n"


def test_put_replaces_and_rm_removes(site):
    site.run("storage", "mkdir", "notes")
    site.run("storage", "put", "-", "notes/today", input="a long first version")
    site.run("storage", "put", "-", "notes/today", input="second")
    assert site.run("storage", "cat", "/notes/today").stdout == "second"
    assert "not empty" in site.refusal("storage", "rm", "notes")

    site.run("storage", "rm", "notes/today")
    site.run("storage", "rm", "notes")
    assert site.json("storage", "ls")["entries"] == []
    assert "/notes/today" in site.refusal("storage", "cat", "notes/today")

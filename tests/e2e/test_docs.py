"""The docs' commands, typed by an ordinary user who has installed Perdure under ~/.local."""

import json
import re

import pytest
from conftest import ROOT, SANITIZED, eventually
from reader import Reader

pytestmark = pytest.mark.skipif(SANITIZED, reason="another user cannot write the reports")


@pytest.fixture
def reader():
    made = Reader()
    try:
        made.install()
        yield made
    finally:
        made.leave()


def page(name):
    return (ROOT / "docs" / f"{name}.md").read_text()


def test_the_tutorial(reader):
    # The page leaves time for typing.
    reader.follow(page("tutorial").replace("--seconds 30", "--seconds 4"))

    reader.run("perdure up")
    entries = json.loads(reader.run("perdure ledger entries --json"))["entries"]
    assert sorted(entry["memo"] for entry in entries if entry["from"]) == [
        f"/plans/{day}.vrp" for day in ("fri", "mon", "sat", "thu", "tue", "wed")]


def test_the_guide_to_porting(reader):
    reader.follow(page("porting"))

    reader.run("perdure up")
    assert reader.run("perdure ledger balance carrier") == f"{1250 + 900 + 4100}\n"


def test_the_page_on_sending_work_in(reader):
    reader.follow(page("gateway"))


PRACTICE, *ENTRIES = page("runbook").split("\n## ")[1:]


@pytest.mark.parametrize("entry", ENTRIES, ids=lambda entry: "_".join(entry.split()[1:3]))
def test_the_runbook(reader, entry):
    def paid():
        entries = json.loads(reader.run("perdure ledger entries --json"))["entries"]
        return [one["memo"] for one in entries if re.fullmatch(r"pay-\d", one["process"])]

    reader.follow(PRACTICE)
    for index in range(4):
        reader.type_in(f"perdure journal pay-{index}", "5d1c09ae is entry ...")
    reader.follow(entry)

    journalled = reader.run("for i in 0 1 2 3; do perdure journal pay-$i; done").splitlines()
    invoices = paid()
    assert len(set(invoices)) == len(invoices)
    if "perdure server rebind" not in entry:
        assert {line.split()[0] for line in journalled} <= set(invoices)
        eventually(lambda: len(paid()) > len(invoices), "further payments")

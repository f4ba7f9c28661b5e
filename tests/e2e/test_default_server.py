"""Which servers a command means when it is given no --server."""

import re


def edit_site(site, change):
    file = site.dir / "site.toml"
    file.write_text(change(file.read_text()))


def test_moving_a_server_never_changes_the_default_in_silence(empty_site):
    site = empty_site.up(nodes=1, queue=2)
    site.run("queue", "enqueue", "jobs", "monday")
    assert site.run("queue", "length", "jobs", "--server", "queue-0").stdout.startswith("1 wait")

    for order in ('"queue-1", "queue-0"', '"queue-1"'):
        edit_site(site, lambda text: re.sub(r'"queue-\d", "queue-\d"', order, text))
        refusal = site.run("queue", "enqueue", "jobs", "tuesday", check=False).stderr
        edit_site(site, lambda text: text.replace(order, '"queue-0", "queue-1"'))
        assert "choose with --server" in refusal


def test_an_audit_reads_ledgers_that_are_not_in_the_site_file(empty_site):
    site = empty_site.up(nodes=1, ledger=2)
    for number in (0, 1):
        site.run("ledger", "open", "customer", 100 + number, "--server", f"ledger-{number}")
    whole = (site.dir / "site.toml").read_text()

    for unlisted in (', "ledger-1"', ', "ledger-0", "ledger-1"'):
        edit_site(site, lambda text: text.replace(unlisted, ""))
        try:
            entries = site.json("ledger", "entries", "--process", "*")["entries"]
        finally:
            edit_site(site, lambda text: whole)
        assert [(entry["server"], entry["cents"]) for entry in entries] == [
            ("ledger-0", 100), ("ledger-1", 101)]


def test_an_audit_names_a_retired_ledger_that_it_leaves_out(empty_site):
    site = empty_site.up(nodes=1, ledger=2)
    site.run("down", "--only", "ledger-1", "--only", "queue-0")
    for name in ("ledger-1", "queue-0"):
        site.run("server", "retire", name, "--yes")
        edit_site(site, lambda text: text.replace(f', "{name}"', ""))

    said = site.run("ledger", "entries", "--process", "*").stderr

    assert "ledger-1 is retired" in said
    assert "queue-0" not in said

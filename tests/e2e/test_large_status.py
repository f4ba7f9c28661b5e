"""`status` on a site with too many parts for a screen."""

import re

from conftest import eventually


def test_a_large_site_is_summed_up_and_listed_on_request(empty_site):
    site = empty_site.up(nodes=3, racks=3, ledger=200)
    eventually(lambda: "The site is healthy." in site.run("status").stdout)
    site.run("down", "--only", "ledger-7", "--only", "ledger-199")

    summary = site.run("status").stdout

    assert len(summary.splitlines()) < 24
    assert re.search(r"^node +3 +3$", summary, re.M)
    assert re.search(r"^ledger +200 +198$", summary, re.M)
    assert "2 servers down" in summary and "ledger-7: it is not running" in summary
    assert "ledger-199: it is not running" in summary
    assert len(re.findall(r"^ledger-\d+ ", site.run("status", "--all").stdout, re.M)) == 200

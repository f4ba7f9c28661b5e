"""The problems that a site reports, by each of the ways in which it reports them."""

import re

import pytest
from browsing import api, dashboard
from conftest import eventually
from scraping import get, metrics_url


def pairs(problems):
    return {(one["problem"], part) for one in problems for part in one["parts"] or [""]}


def problems(site, *options) -> set[tuple[str, str]]:
    """The machine's own disk is not the test's business."""
    found = pairs(site.json("status", *options)["problems"])
    return {one for one in found if one[0] != "disk-filling"}


@pytest.fixture
def expect(site):
    """Waits until all four have exactly these problems, as (problem, part)."""
    metrics = metrics_url(site, "coordinator-0")
    with dashboard(site) as url:
        def expect(*wanted):
            views = [lambda: pairs(site.json("status")["problems"]),
                     lambda: pairs(site.json("ps", "--stuck")["problems"]),
                     lambda: pairs((page := api(url, "site"))["problems"]) | (
                         set() if page["has_looked"] else {"it has yet to look"}),
                     lambda: set(re.findall(r'_problem{problem="(.*?)"(?:,part="(.*?)")?}',
                                            get(metrics)))]
            for number, view in enumerate(views):
                # The machine's own disk is not the test's business.
                eventually(lambda view=view: {
                    one for one in view() if one[0] != "disk-filling"} == set(wanted),
                    f"view {number} to have {wanted}")

        expect()
        yield expect

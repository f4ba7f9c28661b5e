"""`perdure dashboard`, in headless Chromium and over plain HTTP."""

import re
import subprocess
import urllib.parse

import browsing
import pytest
from browsing import api, dashboard, fetch
from conftest import eventually
from payments import PAYER, open_accounts

browser = browsing.browser

MARKUP = '<img src=x onerror="document.title=1"><b>bold</b>'


def sleepers(site, name, count):
    site.run("run", "--detach", "--name", name, "--count", count, "--", "sleep", "inf")


@pytest.mark.pinned
def test_the_overview_follows_a_site_through_an_outage(site, browser):
    open_accounts(site)
    sleepers(site, "idle", 32)
    site.run("run", "--detach", "--name", "pay", "--grant", "ledger-0", "--", PAYER, 10**9)
    site.run("pause", "idle-0", "idle-1")
    site.run("kill", "idle-2")

    with dashboard(site) as url:
        browser.get(url)
        browser.wait_for("#health", "Healthy")
        browser.wait_for("#processes", "running 30", "paused 2", "exited 1")
        assert browser.texts(".rack h3") == [f"rack-{number}" for number in range(4)]
        assert len(browser.texts(".node .shard")) == 32
        eventually(lambda: re.match(r"[1-9][\d,]* a second", browser.texts("#calls .figure")[0]))
        eventually(lambda: re.match(r"[\d.]+ m?s p99", browser.texts("#latency .figure")[0]))
        eventually(lambda: re.match(r"[\d.]+ m?s", browser.texts("#checkpoints .figure")[0]))
        browser.wait_for("#servers", "3 of 3 running", "ledger-0 running 1")

        # Two of four racks leave no quorum, so the recovery lasts until they return.
        site.kill("node-0", "node-1", "ledger-0")
        browser.wait_for("#health", "no quorum", "1 server down", "2 nodes down")
        browser.wait_for("#recovery", "no quorum", "Lost node-0, node-1 (all of rack-0, rack-1)")
        eventually(lambda: browser.texts(".node.down b") == ["node-0", "node-1"])
        assert browser.texts("[data-state=unowned] b") != ["0"]
        assert browser.texts("#processes .figure b") == ["33"]
        eventually(lambda: any("no quorum" in row["stuck"]["why"] for row in
                               api(url, "processes?state=stuck&match=IDLE-*")["rows"]))

        site.run("up")
        browser.wait_for("#recovery", "recovered", "0 without a node")
        browser.wait_for("#processes", "running 30", "without a node 0")
        browser.wait_for("#servers", "ledger-0 running 2")
        browser.element("nav a[href='#/events']").click()
        browser.element("input").send_keys("ledger")
        browser.wait_for("#list td", "ledger-0")
        eventually(lambda: set(browser.texts("#list td:nth-child(3)")) == {"ledger-0"})
    browser.wait_for("#health", "Not connected")


def test_it_shows_copies_and_a_failover_and_takes_no_planned_stop_for_a_loss(site, browser):
    site.run("run", "--detach", "--name", "queue-0", "--", "sleep", "inf")

    with dashboard(site) as url:
        browser.get(url)
        browser.element("nav a[href='#/servers']").click()
        browser.element("input").send_keys("Q*-0")
        eventually(lambda: browser.texts(".copies") == ["4 of 4"])
        node = eventually(lambda: api(url, "servers?match=queue")["rows"][0].get("node"))
        site.kill(node)
        browser.wait_for("#list td", f"3 of 4 · {node} away", f"failed over from {node}")
        eventually(lambda: api(url, "events?match=QUEUE-0&notable=1")["events"])
        own = eventually(lambda: api(url, "events?process=queue-0")["events"])
        assert not any(event["kind"].startswith("server-") for event in own)

        site.run("up")
        browser.element("nav a[href='#/']").click()
        site.run("down")
        browser.wait_for("#health", "Stopped")
        assert browser.texts(".node.down, #recovery") == []


def test_a_process_is_found_in_the_list_and_its_page_shows_text_as_text(lone, browser):
    sleepers(lone, "idle", 120)
    script = ('echo "$1"; echo "to \x1b[31merrors" >&2; printf "\\377\\n"; '
              'exec 3>>"/data/<i>file"; until [ -e /data/go ]; do sleep 0.1; done; echo later; '
              'while sleep 0.1; do echo >&3; done')
    lone.run("run", "--detach", "--name", "talker", "--mount", "/data=storage-0",
             "--env", "SECRET=hunter2", "--", "sh", "-c", script, "sh", MARKUP)

    with dashboard(lone) as url:
        browser.get(url)
        browser.element("nav a[href='#/processes']").click()
        browser.wait_for(".pager", "121 in all", "Page 1 of 2")
        assert browser.texts("#list td a") == [f"idle-{number}" for number in range(100)]
        browser.element(".pager a").click()
        browser.wait_for("#list td a", "idle-119", "talker")
        browser.element("input").send_keys("talk")
        eventually(lambda: browser.texts("#list td a") == ["talker"])
        browser.element("#list td a").click()

        browser.wait_for(".output", MARKUP, "\N{REPLACEMENT CHARACTER}")
        assert browser.texts(".output .error") == ["to \N{SYMBOL FOR ESCAPE}[31merrors"]
        browser.wait_for("#facts", MARKUP, "node-0")
        browser.wait_for("#handles", "/data/<i>file")
        assert browser.texts("main img, main b, main i") == []
        assert "hunter2" not in fetch(url, "api/process?name=talker")[1]

        (lone.work / "go").touch()
        lone.run("storage", "put", "go", "go")
        browser.wait_for(".output", "later")
        lone.kill("storage-0")
        browser.wait_for(".title", "stuck", "storage-0")
        browser.wait_for("#health", "1 process stuck")
        assert [row["name"] for row in eventually(
            lambda: api(url, "processes?state=stuck")["rows"])] == ["talker"]

        browser.get(f"{url.partition('#')[0]}#/process?name={urllib.parse.quote(MARKUP)}")
        browser.wait_for("#facts", "cannot name a process")
        assert browser.texts("h1") == [MARKUP]
        assert browser.texts("main img, main b") == []


def test_it_names_a_locks_holder_keeps_a_commands_lines_and_puts_the_busiest_server_first(
        empty_site, browser):
    site = empty_site.up(nodes=1, ledger=8)
    site.run("run", "--detach", "--name", "holder", "--mount", "/m=storage-0", "--", "flock",
             "/m/lock", "sh", "-c", "echo held\nexec sleep inf")
    site.wait_for_lines("holder", 1)
    site.run("run", "--detach", "--name", "waiter", "--mount", "/m=storage-0", "--", "flock",
             "/m/lock", "true")
    site.run("run", "--detach", "--name", "writer", "--mount", "/m=storage-0", "--", "sh", "-c",
             "while echo >> /m/file; do sleep 0.01; done")

    with dashboard(site) as url:
        base = url.partition("#")[0]
        browser.get(url)
        eventually(lambda: browser.texts("#servers td")[:1] == ["storage-0"])
        browser.get(f"{base}#/process?name=waiter")
        browser.wait_for(".title", "held by holder")
        browser.get(f"{base}#/process?name=holder")
        browser.wait_for("#facts", "echo held")
        assert "echo held\nexec" in browser.execute_script(
            "return document.querySelector('.command').innerText")


def test_only_the_end_of_a_long_output_is_sent_and_only_when_it_changes(lone):
    lone.run("run", "--name", "long", "--", "sh", "-c", "seq 1000000; seq 3000 | xargs -n 100")
    whole = lone.run("logs", "long").stdout

    with dashboard(lone) as url:
        tail = api(url, "output?name=long")
        text = "".join(piece["text"] for piece in tail["pieces"])
        assert tail["cut"] and 32_000 < len(text) <= 65_536 and whole.endswith(text)
        again = f"output?name=long&version={tail['version']}"
        assert api(url, again) == {"unchanged": True}

        lone.run("run", "--replace", "--name", "long", "--", "echo", "short")
        assert api(url, again)["pieces"] == [{"is_error": False, "text": "short\n"}]
        assert fetch(url, "api/output?name=absent")[0] == 404


def test_it_tells_only_the_holder_of_its_token_at_its_own_address_and_changes_nothing(lone):
    with dashboard(lone) as url:
        base = url.partition("#")[0]
        port = urllib.parse.urlsplit(url).port
        assert base == f"http://127.0.0.1:{port}/"
        listeners = subprocess.check_output(["ss", "-Hltn", f"sport = :{port}"], text=True)
        assert listeners.split()[3] == f"127.0.0.1:{port}"

        assert fetch(base, "")[0] == 200
        for path in ("site", "servers", "processes", "events", "process?name=x", "output?name=x"):
            for stranger in (base, f"{base}#token={'0' * 32}"):
                assert fetch(stranger, f"api/{path}")[0] == 401
        assert fetch(url, "api/site", Host=f"localhost:{port}")[0] == 200
        for path in ("", "api/site"):
            assert fetch(url, path, Host=f"rebound.example:{port}")[0] == 403
        for method in ("POST", "PUT", "DELETE"):
            assert fetch(url, "api/site", method)[0] == 405
        assert fetch(url, "../site/key")[0] == 404
        assert "choose another" in lone.refusal("dashboard", "--port", port)

    with dashboard(lone, "--no-token", "--allow-host", "ops.example") as url:
        assert fetch(url, "api/site", Host="ops.example")[0] == 200


def test_it_waits_for_a_stopped_site_and_follows_its_site_file(lone):
    lone.run("down")

    with dashboard(lone) as url:
        stopped = eventually(lambda: (site := api(url, "site"))["has_looked"] and site)
        assert [node["up"] for node in stopped["nodes"]] == [False]
        assert {server["state"] for server in stopped["servers"]["rows"]} == {"unknown"}
        assert fetch(url, "api/output?name=x")[0] == 503

        before = eventually(lambda: (site := api(url, "site"))["recovery"] and site)
        file = lone.dir / "site.toml"
        file.write_text(file.read_text().replace('"queue-0"', '"queue-0", "queue-1"'))
        after = eventually(lambda: (site := api(url, "site"))["servers"]["total"] == 4 and site)
        assert len(after["history"]) >= len(before["history"])
        assert after["recovery"]["began_unseen"]
        lone.run("up")
        eventually(lambda: api(url, "site")["servers"]["up"] == 4)
        eventually(lambda: all(shard["owned"] for shard in api(url, "site")["shards"]))
        assert [row["name"] for row in api(url, "servers?match=queue")["rows"]] == [
            "queue-0", "queue-1"]


def test_a_viewer_sees_planned_stops_as_such(site):
    def row(server):
        return api(url, f"servers?match={server}")["rows"][0]

    site.run("key", "viewer", "viewer")
    with dashboard(site, "--dir", "viewer") as url:
        eventually(lambda: all(one["up"] for one in api(url, "site")["nodes"]))
        eventually(lambda: row("storage").get("node"))
        site.run("down", "--only", "storage-0")
        eventually(lambda: (row("storage")["node"], row("storage")["address"]) == (None, ""))

        node = eventually(lambda: row("queue").get("node"))
        site.run("down", "--only", node)

        eventually(lambda: (row("queue")["moves"] or {}).get("from") == node)
        assert not row("queue")["moves"]["is_failover"]
        assert [one["name"] for one in api(url, "site")["nodes"] if one["stopped"]] == [node]


def test_a_refused_key_is_not_taken_for_an_outage(lone):
    lone.run("key", "viewer", "viewer")
    with dashboard(lone, "--dir", "viewer") as url:
        eventually(lambda: api(url, "site")["has_looked"])
        for step in ("add", "use", "retire"):
            lone.run("key", step)

        eventually(lambda: "its state is unknown" in fetch(url, "api/site")[1])

        lone.run("key", "viewer", "viewer")
        eventually(lambda: fetch(url, "api/site")[0] == 200)


def test_every_page_agrees_on_processes_whose_shards_have_no_quorum(site):
    sleepers(site, "idle", 3)
    shard = site.json("inspect", "idle-0")["shard"]
    with dashboard(site) as url:
        site.kill("node-0", "node-1")

        eventually(lambda: api(url, "processes?state=unowned")["total"] == 3)
        eventually(lambda: api(url, "processes?state=resuming")["total"] == 0)
        eventually(
            lambda: f"shard {shard} has no quorum" in fetch(url, "api/process?name=idle-0")[1])

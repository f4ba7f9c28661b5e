"""The workers in Java, Go and Node.js, built and started as their page says."""

import os
import re
import shutil
import subprocess

import pytest
from conftest import BUILD, ROOT, eventually
from crashes import crash
from payments import open_accounts

RECIPES = {re.search(r"--name (\w+)", block)[1]: block for block in re.findall(
    r"```sh\n(.*?)```", (ROOT / "docs" / "languages.md").read_text(), re.DOTALL)}
CENTS_FOR_A_LEG = 250


@pytest.fixture(scope="module")
def prefix(workers_disk):
    folder = workers_disk / "prefix"
    subprocess.run(["cmake", "--install", BUILD, "--prefix", folder, "--strip",
                    "--component", "main"], check=True)
    yield folder
    shutil.rmtree(folder)


def start_worker(site, prefix, language):
    folder = shutil.copytree(prefix / "share/perdure/examples" / language, site.work / language)
    settings = {"PATH": f"{prefix}/bin:/usr/bin:/bin", "PERDURE_DIR": str(site.dir),
                "PKG_CONFIG_PATH": str(next(prefix.rglob("pkgconfig"))),
                "GOCACHE": str(site.work / "go-cache")}
    subprocess.run(["bash", "-ec", RECIPES[language]], cwd=folder, env={**os.environ, **settings},
                   check=True)


def await_result(site, key, index):
    def ended():
        job = site.json("queue", "result", "trips", key, "--index", index, "--wait", "1s")
        return job["state"] not in ("waiting", "taken") and job
    return eventually(ended, f"job {index} of {key}")


@pytest.mark.parametrize("language", ["java", "go", "node"])
def test_a_worker_pays_each_job_once_through_crashes(site, prefix, language):
    start_worker(open_accounts(site), prefix, language)
    # The last is longer than a binding's first buffer.
    legs = [*range(1, 40), 3000]
    trips = "\n".join(",".join(["café"] * (count + 1)) for count in legs)

    kinds = ("process", "node", "site")
    for resumes, kind in enumerate(kinds):
        site.run("queue", "enqueue", "trips", "--key", kind, "--lines", "-", input=trips)
        await_result(site, kind, 0)
        crash(site, site.wait_for(language, lambda now: now["resumes"] >= resumes and now["pid"]),
              kind)
    site.run("queue", "enqueue", "trips", "--key", "no-legs", "depot")

    assert await_result(site, "no-legs", 0)["state"] == "set_aside"
    rows = site.query("ledger-0", "SELECT id, memo, cents FROM entries "
                                  f"WHERE process_name = '{language}' ORDER BY id")
    assert [row[1:] for row in rows] == [(f"trip {number}", count * CENTS_FOR_A_LEG)
                                         for number, count in enumerate(legs * len(kinds), 1)]
    assert await_result(site, kinds[-1], len(legs) - 1)["result"] == f"entry {rows[-1][0]}"

    site.run("upgrade", language, "--watch", 0, "--", "/bin/true")
    site.run("wait", language)

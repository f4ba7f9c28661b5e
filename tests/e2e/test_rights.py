"""Read-only mounts, and grants of single accounts and queues."""

import json
import shutil

from conftest import BUILD

# Tries each expression, and prints its value or its errno. It does so again at each SIGUSR1.
TRIER = """
import errno, json, mmap, os, signal, sqlite3, sys, perdure
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
def attempt(expression):
    try:
        return eval(expression)
    except OSError as error:
        return errno.errorcode[error.errno]
exec(sys.argv[1])
while True:
    print(json.dumps({one: attempt(one) for one in sys.argv[2:]}, default=repr), flush=True)
    signal.sigwait([signal.SIGUSR1])
"""


def start_trier(site, options, setup, expected):
    shutil.copytree(BUILD / "python/perdure", site.work / "app/perdure")
    site.run("run", "--detach", "--name", "trier", "--bundle", "app", "--env",
             f"PYTHONPATH={site.work / 'app'}", *options, "--", "/usr/bin/python3", "-c", TRIER,
             setup, *expected)
    assert outcomes(site, 1) == expected


def outcomes(site, turn):
    if turn > 1:
        site.run("kill", "--signal", "USR1", "trier")
    site.wait_for_lines("trier", turn)
    return json.loads(site.run("logs", "trier").stdout.splitlines()[-1])


def test_nothing_can_be_changed_through_a_read_only_mount(lone):
    lone.run("run", "--mount", "/m=storage-0", "--workdir", "/m", "--", "sh", "-c",
             "mkdir in out && printf kept > in/file && ln -s /out/linked in/link")
    refused = """open('/m/in/file', 'w'); open('/m/in/file', 'r+'); open('/m/in/file', 'a')
        open('/m/new', 'x'); os.open('/m/new', os.O_CREAT); os.open('/m/in/file', os.O_TRUNC)
        os.mkdir('/m/new'); os.rmdir('/m/out'); os.remove('/m/in/file'); os.symlink('a', '/m/new')
        os.rename('/m/in/file', '/m/new'); os.link('/m/in/file', '/m/new'); os.utime(file)
        os.truncate('/m/in/file', 0); os.chmod('/m/in/file', 0); os.chmod(file, 0)
        open(f'/proc/self/fd/{file}', 'w'); os.open('file', os.O_WRONLY, dir_fd=folder)
        os.remove('file', dir_fd=folder); open('/out/back', 'w')"""
    expected = {one.strip(): "EROFS" for one in refused.replace("\n", ";").split(";")} | {
        "open('/m/in/file').read()": "kept",
        "mmap.mmap(file, 0, prot=mmap.PROT_READ).read().decode()": "kept",
        "os.read(os.open('/m/in/file', os.O_CREAT), 9).decode()": "kept",
        "open('/m/in/link', 'w').write('out')": 3,
        "os.mkdir('/m/in')": "EEXIST",
        "os.write(file, b'x')": "EBADF",
        "mmap.mmap(file, 0)": "EACCES",
        "os.link('/m/in/file', '/out/new')": "EXDEV",
        "os.rename('/m/in/file', '/out/new')": "EXDEV",
        "perdure.Handle.attach('storage-0')": "EACCES",
        "os.access('/m/in/file', os.W_OK)": False,
        "os.statvfs('/m').f_flag & os.ST_RDONLY": 1}

    start_trier(lone, ["--mount", "/m=storage-0:ro", "--mount", "/out=storage-0:out:rw",
                       "--grant", "*:queue=jobs"],
                "file, folder = os.open('/m/in/file', 0), os.open('/m/in', 0);"
                "os.symlink('/m/in/file', '/out/back')", expected)
    lone.kill()

    assert outcomes(lone.up(), 2) == expected


def test_partial_grants_hold_after_a_failover_and_in_a_restored_site(site, make_site):
    for account in ("firm", "carrier-1", "other"):
        site.run("ledger", "open", account, 100)
    expected = {
        "ledger.transfer('firm', 'carrier-1', 1).to_balance": -1,
        "ledger.transfer('firm', 'firm', 1).to_balance > 0": True,
        "ledger.balance('firm') > 0": True,
        "ledger.transfer('carrier-1', 'firm', 1)": "EACCES",
        "ledger.transfer('firm', 'other', 1)": "EACCES",
        "ledger.transfer_once('key', 'other', 'firm', 1)": "EACCES",
        "ledger.balance('carrier-1')": "EACCES",
        "ledger.open_account('carrier-2', 5)": "EACCES",
        "ledger.open_account('driver-' + os.urandom(8).hex())": None,
        "jobs.enqueue('job') and jobs.take().ack()": None,
        "perdure.Queue.open('queue-0', 'other')": "EACCES",
        "perdure.Handle.attach('storage-0')": "EACCES"}
    grants = ["ledger-0:account=firm", "ledger-*:payee=carrier-*", "ledger-0:open=driver-*",
              "queue-0:queue=jobs"]

    start_trier(site, [f"--grant={grant}" for grant in grants],
                "ledger = perdure.Ledger.open('ledger-0');"
                "jobs = perdure.Queue.open('queue-0', 'jobs')", expected)
    site.run("backup", "backup")
    site.kill(site.processes()["trier"]["node"])
    restored = make_site()
    restored.run("restore", site.work / "backup")

    for one in (site, restored.up()):
        assert outcomes(one, 2) == expected
        assert [one.run("ledger", "balance", account).stdout.split()[0]
                for account in ("firm", "carrier-1", "other")] == ["98", "102", "100"]


def test_a_wrong_grant_starts_and_upgrades_nothing(lone):
    lone.run("run", "--detach", "--name", "sleeper", "--", "sleep", 1000)
    for grant, cause in {"ledger-0:firm": "SERVER:RIGHT=NAME", "ledger-0:open": "SERVER:RIGHT=NAME",
                         "ledger-*:acount=firm": "RIGHT is account",
                         "ledger-9:account=firm": "no server is named ledger-9",
                         "ledger-0:queue=jobs": "not a queue server",
                         "storage-0:payee=firm": "not a ledger server"}.items():
        for command in (["run"], ["upgrade", "sleeper"]):
            assert cause in lone.refusal(*command, "--grant", grant, "--", "true")

    assert list(lone.processes()) == ["sleeper"]


def test_the_current_folder_overrides_no_mount_or_bundle_above_it(empty_site):
    site = empty_site
    live, trial = site.work / "live", site.work / "trial"
    for folder in (live, trial):
        (folder / "year").mkdir(parents=True)
        (folder / "year/orders").write_text(folder.name)

    def rewrite(*options):
        return site.run("run", *options, "--", "sh", "-c", "cat orders; printf new > orders",
                        cwd=live / "year", check=False)

    assert "Read-only" in rewrite("--mount", f"{live}=storage-0:{live}:ro").stderr
    assert "Read-only" in rewrite("--bundle", live).stderr
    assert rewrite("--mount", f"{live}=storage-0:{trial}").stdout == "trial"
    assert [(one / "year/orders").read_text() for one in (live, trial)] == ["live", "new"]


def test_a_key_that_is_taken_tells_nothing_of_another_accounts_payment(lone):
    for account in ("payroll", "director", "mine"):
        lone.run("ledger", "open", account, 10000)
    lone.run("ledger", "transfer", "payroll", "director", 4321, "--key", "k")
    setup = """def pay():
        try: perdure.Ledger.open("ledger-0").transfer_once("k", "mine", "mine", 1)
        except OSError as error: return str(error)"""

    start_trier(lone, ["--grant", "ledger-0:account=mine"], setup,
                {"[one for one in ('payroll', 'director', '4321') if one in pay()]": []})

    assert "4321" in lone.refusal("ledger", "transfer", "mine", "director", 1, "--key", "k")


def test_a_connection_grants_no_server_but_a_proxy(lone):
    assert "not a proxy" in lone.refusal("run", "--connect", "5432=ledger-0", "--", "true")

"""/tmp and /var/tmp: the host's own on a personal site, and private on any other."""

import contextlib
import hashlib
import os
import secrets
import socket
import stat
import string
import subprocess
import time
from pathlib import Path

import pytest
from conftest import BUILD, eventually, frozen

LIBRARY = ("--bundle", BUILD / "python", "--env", f"PYTHONPATH={BUILD / 'python'}")


def files_from(folder, start):
    """Those whose names start so, but for the reservations of private names."""
    return [path for path in folder.glob(start + "*") if not path.is_symlink()]


def test_on_a_personal_site_files_there_are_the_hosts_at_once(empty_site, prefix):
    (prefix / "job.sh").write_text(f"mv data {prefix}; echo begun > {prefix}.log; sleep 1000")
    (empty_site.work / "data").write_text("precious")

    empty_site.run("run", "--detach", "--", "sh", prefix / "job.sh")

    log = Path(f"{prefix}.log")
    eventually(lambda: log.exists() and log.read_text() == "begun\n")
    assert (prefix / "data").read_text() == "precious"


def test_a_run_repeats_one_that_was_started_without_those_mounts(empty_site):
    """As release 0.1.0 started a personal site's."""
    site, file = empty_site, empty_site.dir / "site.toml"
    site.run("run", "--", "true")
    personal = file.read_text()
    file.write_text(personal.replace("personal = true", "personal = false"))
    run, program = ("run", "--detach", "--name", "p"), ("--", "sleep", 1000)
    site.run(*run, "--mount", f"{site.work}=storage-0:{site.work}", "--workdir", site.work,
             *program)
    file.write_text(personal)

    site.run(*run, *program)
    assert "another program" in site.refusal(*run, "--mount", "/m=storage-0", *program)


def test_a_write_by_another_thread_is_not_lost_in_a_move_to_the_host(empty_site, prefix):
    program = """
import contextlib, os, sys, tempfile, threading
os.chdir(sys.argv[1])
spool, wrong = tempfile.mkdtemp(dir=".."), 0
def move():
    with contextlib.suppress(OSError): os.rename(old, new)  # An open file gets EXDEV.
for job in range(12):
    old, new = f"{spool}/{job}", f"job{job}"
    with open(old, "w") as file: file.write("old")
    mover = threading.Thread(target=move)
    mover.start()
    for _ in range(job): os.listdir()
    try:
        with open(old, "r+") as file:
            mover.join()
            file.write("new")
        wrong += open(new if os.path.exists(new) else old).read() != "new"
    except FileNotFoundError: mover.join()
    with contextlib.suppress(FileNotFoundError): os.unlink(old)
os.rmdir(spool)
print(wrong)
"""
    assert empty_site.run("run", "--", "/usr/bin/python3", "-c", program, prefix).stdout == "0\n"


@pytest.mark.parametrize("move", [
    "mv orders $0", "ln orders/first orders/twin && mv orders $0",
    "cp -a orders $0 && rm -r orders",
    "draft=$(mktemp -d $0.XXXXXX) && mv orders/* $draft && mv $draft $0"])
def test_a_folder_that_is_moved_there_is_the_hosts_at_once(empty_site, prefix, move):
    (empty_site.work / "orders/may").mkdir(parents=True)
    for name in "first", "may/second", "third":
        (empty_site.work / "orders" / name).write_text(name)
    archive = Path(f"{prefix}-archive")

    empty_site.run("run", "--detach", "--name", "job", "--", "sh", "-c",
                   f"{move}; echo $? $0*; sleep 1000", archive)
    empty_site.wait_for_lines("job", 1)

    assert empty_site.run("logs", "job").stdout == f"0 {archive}\n"
    for name in "first", "may/second", "third":
        assert (archive / name).read_text() == name


def test_a_temporary_file_that_is_renamed_while_open_is_the_hosts_once_closed(empty_site, prefix):
    program = f"""if True:
        import os, tempfile, time
        with tempfile.NamedTemporaryFile("w", dir="{prefix.parent}", delete=False) as draft:
            print("early", file=draft, flush=True)
            os.replace(draft.name, "{prefix}.saved")
            print("late", file=draft)
        print(open("{prefix}.saved").read().split(), flush=True); time.sleep(1000)"""

    empty_site.run("run", "--detach", "--name", "job", "--", "python3", "-c", program)
    empty_site.wait_for_lines("job", 1)

    assert empty_site.run("logs", "job").stdout == "['early', 'late']\n"
    assert Path(f"{prefix}.saved").read_text() == "early\nlate\n"


def test_a_folder_with_pipes_or_hard_links_stays_whole(empty_site, prefix):
    program = f"""if True:
        import os, socket, tempfile
        if not os.path.exists("{prefix}.run"): os.mkdir("{prefix}.run", 0o700)
        open("{prefix}.run/log", "w").close(); os.mkfifo("{prefix}.run/pipe")
        socket.socket(socket.AF_UNIX).bind("{prefix}.run/socket")
        draft = tempfile.mkdtemp(prefix="{prefix}.")
        open(draft + "/one", "w").close(); os.link(draft + "/one", draft + "/other")
        os.rename(draft, "{prefix}.built")
        print(len(os.listdir("{prefix}.run")), os.stat("{prefix}.built/one").st_nlink)"""

    assert empty_site.run("run", "--", "python3", "-c", program).stdout == "3 2\n"


def test_temporary_files_outlast_a_crash_and_those_that_are_left_reach_the_host(empty_site, prefix):
    script = f"""set -e
        file=$(mktemp {prefix}.XXXXXX); folder=$(mktemp -d {prefix}.XXXXXX)
        seq 300000 > $file; mkdir $folder/sub; echo kept > $folder/sub/plan
        chmod 640 $folder/sub/plan; ln -s sub/plan $folder/way; truncate -s 3M $folder/hole
        mkfifo {prefix}.fifo; echo piped > {prefix}.fifo & cat {prefix}.fifo; wait
        echo $file; echo $folder; ls -d {prefix}.* | wc -l
        until [ -e go ]; do sleep 0.05; done"""
    empty_site.run("run", "--detach", "--name", "job", "--", "sh", "-c", script)
    empty_site.wait_for_lines("job", 4)
    piped, file, folder, listed = empty_site.run("logs", "job").stdout.split()
    assert (piped, listed, Path(file).exists()) == ("piped", "3", False)

    empty_site.kill()
    (empty_site.work / "go").touch()
    assert empty_site.run("resume", "job").stderr == ""

    assert Path(file).read_text().split() == [str(n + 1) for n in range(300000)]
    assert Path(folder, "way").read_text() == "kept\n"
    assert Path(folder, "hole").read_bytes() == bytes(3 << 20)
    modes = [stat.S_IMODE(Path(path).stat().st_mode) for path in (file, folder, f"{folder}/way")]
    assert modes == [0o600, 0o700, 0o640]


def test_a_temporary_file_can_replace_one_of_the_hosts(empty_site, prefix):
    settings = Path(f"{prefix}.conf")
    settings.write_text("old\n")

    shown = empty_site.run("run", "--", "sh", "-c", f"sed -i s/old/new/ {settings}; cat {settings}")

    assert (shown.stdout, shown.stderr, settings.read_text()) == ("new\n", "", "new\n")


def test_a_write_that_would_miss_a_moved_temporary_file_fails(empty_site, prefix):
    script = f"""file=$(mktemp {prefix}.XXXXXX); exec 3> $file
        echo early >&3; mv $file {prefix}/log; /bin/echo late >&3"""

    shown = empty_site.run("run", "--", "sh", "-c", f"({script}) 2>&1; echo $?").stdout

    assert shown.endswith("Stale file handle\n1\n")
    assert (prefix / "log").read_text() == "early\n"


def test_a_lock_that_is_made_like_a_temporary_file_excludes_others(empty_site, prefix):
    take = ["/usr/bin/python3", "-uc", f"""if True:
        import contextlib, os, sys, time
        with contextlib.suppress(FileExistsError):
            os.open("{prefix}.lock", os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600); print("file")
        with contextlib.suppress(FileExistsError):
            os.mkdir("{prefix}-lockdir", 0o700); print("folder")
        time.sleep(int(sys.argv[1]))"""]
    empty_site.run("run", "--detach", "--name", "first", "--", *take, 1000)
    empty_site.wait_for_lines("first", 2)

    assert empty_site.run("run", "--", *take, 0).stdout == ""


def test_a_leftover_overwrites_nothing_that_has_taken_its_name(empty_site, prefix):
    script = f"""made=$(mktemp -d {prefix}.XXXXXX); echo mine > $made/x
        echo $made; until [ -e go ]; do sleep 0.05; done"""
    empty_site.run("run", "--detach", "--name", "job", "--", "sh", "-c", script)
    empty_site.wait_for_lines("job", 1)
    made = empty_site.run("logs", "job").stdout.strip()
    Path(made).unlink()  # Its reservation.
    Path(made).write_text("theirs")

    (empty_site.work / "go").touch()
    empty_site.run("wait", "job")

    assert Path(made).read_text() == "theirs"
    assert Path(f"{made}.1/x").read_text() == "mine\n"


def test_the_folder_in_which_java_maps_its_counters_is_never_the_hosts(empty_site):
    folder = Path(f"/tmp/hsperfdata_{os.getpid()}")
    program = (f"import mmap, os; os.mkdir('{folder}'); file = open('{folder}/2', 'w+b')\n"
               "file.truncate(9); mmap.mmap(file.fileno(), 9); os.unlink(file.name)")

    assert empty_site.run("run", "--", "python3", "-c", program).stderr == ""
    assert not folder.exists()


def test_on_a_site_a_script_there_is_uploaded_and_files_that_are_left_are_named(lone, prefix):
    (prefix / "job.sh").write_text('cat "$1" > /tmp/result; cat /tmp/result')
    (prefix / "input").write_text("found")

    done = lone.run("run", "--", "sh", prefix / "job.sh", prefix / "input")

    assert done.stdout == "found"
    assert "/tmp/result" in done.stderr


def test_on_a_site_files_that_are_left_are_kept_until_the_process_is_removed(lone):
    deep = "/var/tmp/" + "/".join(["a folder's long name"] * 8)
    script = f"""mkdir -p "{deep}"; seq 3000000 > "{deep}/plan"; echo short > /tmp/note
                 chmod 640 /tmp/note; sha256sum < "{deep}/plan"; exit 3"""
    done = lone.run("run", "--name", "untidy", "--", "sh", "-c", script, check=False)
    assert done.returncode == 3
    lone.kill()
    lone.run("up")

    archive = lone.run("leftovers", "untidy", text=False).stdout

    subprocess.run(["tar", "xp"], input=archive, cwd=lone.work, check=True)
    assert hashlib.sha256((lone.work / deep[1:] / "plan").read_bytes()).hexdigest() in done.stdout
    assert (lone.work / "tmp/note").read_text() == "short\n"
    assert stat.S_IMODE((lone.work / "tmp/note").stat().st_mode) == 0o640
    assert "leftovers" not in lone.run("journal", "untidy", "--list").stdout
    lone.run("rm", "untidy")
    lone.refusal("leftovers", "untidy")


def test_a_limit_on_journals_spares_the_files_that_are_left(lone):
    lone.run("run", "--name", "job", "--keep-journals-for", "1s", "--",
             "sh", "-c", "seq 100000 > /tmp/plan")
    lone.run("retain", "job", "--keep-journals", "8KiB")

    archive = lone.run("leftovers", "job", text=False).stdout

    subprocess.run(["tar", "x"], input=archive, cwd=lone.work, check=True)
    assert (lone.work / "tmp/plan").read_text().endswith("\n100000\n")


def test_links_empty_files_and_the_modes_of_folders_are_kept(lone):
    lone.run("run", "--name", "job", "--", "sh", "-ec", """
        cd /tmp; mkdir -m 700 out; mkdir out/refused out/none; : > out/refused/17; : > out.done
        echo tour > out/plan; ln -s plan out/latest; chmod 500 out/refused""")

    archive = lone.run("leftovers", "job", text=False).stdout

    subprocess.run(["tar", "x"], input=archive, cwd=lone.work, check=True)
    out = lone.work / "tmp/out"
    assert sorted(path.name for path in out.rglob("*")) == [
        "17", "latest", "none", "plan", "refused"]
    assert os.readlink(out / "latest") == "plan"
    assert [stat.S_IMODE(one.stat().st_mode) for one in (out, out / "refused")] == [0o700, 0o500]


@pytest.mark.parametrize("end", ["exit", "kill", "paused kill", "crash"])
def test_a_private_name_is_reserved_on_the_host_for_just_as_long_as_it_lasts(
        empty_site, prefix, end):
    site = empty_site
    site.run("run", "--detach", "--name", "job", "--", "python3", "-uc", f"""
import os, signal, tempfile
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
def make(maker, suffix): return maker(prefix="{prefix}.", suffix=suffix)
os.remove(make(tempfile.mkstemp, ".removed")[1])
os.rmdir(make(tempfile.mkdtemp, ".emptied"))
os.rename(make(tempfile.mkdtemp, ".moved"), "{prefix}-moved")
make(tempfile.mkdtemp, ".folder")
print(make(tempfile.mkstemp, ".file")[1])
signal.sigwait([signal.SIGUSR1])""")
    site.wait_for_lines("job", 1)

    def suffixes(is_kind):
        return sorted(one.suffix for one in prefix.parent.glob(prefix.name + ".*") if is_kind(one))

    if end == "crash":
        site.kill()
        site.up()
    assert suffixes(Path.is_symlink) == [".file", ".folder"]
    with pytest.raises(FileExistsError):
        open(site.run("logs", "job").stdout.strip(), "x")
    if end == "paused kill":
        site.run("pause", "job")
    site.run("kill", *([] if "kill" in end else ["--signal", "USR1"]), "job")
    site.wait_for_state("job", "exited")
    assert suffixes(Path.is_symlink) == []
    assert "kill" in end or suffixes(Path.exists) == [".file", ".folder"]


def test_a_name_stays_reserved_until_no_crash_can_undo_its_removal(empty_site, prefix):
    site = empty_site.up(nodes=4, queue=0, ledger=0, pinned=True)
    file = site.dir / "site.toml"
    file.write_text("personal = true\n" + file.read_text())
    with socket.create_server(("127.0.0.1", 0)) as listener:
        site.run("run", "--detach", "--name", "job", "--", "python3", "-uc", f"""
import os, socket, tempfile, time
name = tempfile.mkstemp(prefix="{prefix}.")[1]
line = socket.create_connection({listener.getsockname()})
print(name); line.recv(1); os.remove(name); time.sleep(1000)""")
        line = listener.accept()[0]
    site.wait_for_lines("job", 1)
    link = Path(site.run("logs", "job").stdout.strip())
    own = site.wait_for_state("job", "running")["node"]
    assert link.is_symlink()

    with line, contextlib.ExitStack() as others:
        for name, part in site.parts().items():
            if part["kind"] == "node" and name != own:
                others.enter_context(frozen(site, name))
        line.send(b".")
        time.sleep(0.5)
        assert link.is_symlink()

    eventually(lambda: not link.is_symlink(), "the name to be free")


def test_a_listing_shows_a_private_name_as_what_it_is(empty_site, prefix):
    listed = empty_site.run("run", "--", "python3", "-c", f"""
import os, tempfile
made = tempfile.mkstemp(prefix="{prefix}.")[1], tempfile.mkdtemp(prefix="{prefix}.")
print([one.is_symlink() for one in os.scandir("{prefix.parent}") if one.path in made])""")
    assert listed.stdout == "[False, False]\n"


def hashed_name(prefix):
    """A program's first lines, which compute a name that looks random, and that name."""
    return f"""
import hashlib, os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
name = "{prefix}." + hashlib.sha256(b"x").hexdigest()[:12]
def step(word):
    print(word, flush=True)
    signal.sigwait([signal.SIGUSR1])
def try_to_make():
    try:
        os.mkdir(name, 0o700)
        return "made"
    except FileExistsError:
        return "taken"
""", Path(f"{prefix}.{hashlib.sha256(b'x').hexdigest()[:12]}")


def test_anothers_private_folder_excludes_a_taker_but_not_one_that_only_needs_a_folder(
        empty_site, prefix):
    site, (head, name) = empty_site, hashed_name(prefix)

    def run(code, *options):
        return site.run("run", *options, "--", "python3", "-c", head + code).stdout

    run("step(try_to_make()); os.rmdir(name)", "--detach", "--name", "holder")
    site.wait_for_lines("holder", 1)
    assert run("""os.makedirs(name, 0o700, exist_ok=True)
open(name + "/file", "w").close()
os.remove(name + "/file")
print(try_to_make())""") == "taken\n"
    assert files_from(prefix.parent, prefix.name + ".") == []
    run("step(try_to_make()); step(try_to_make())", "--detach", "--name", "waiter")
    site.wait_for_lines("waiter", 1)
    site.kill()
    site.up().run("kill", "--signal", "USR1", "holder")
    site.run("wait", "holder")
    site.run("kill", "--signal", "USR1", "waiter")

    site.wait_for_lines("waiter", 2)
    assert site.run("logs", "waiter").stdout == "taken\nmade\n"
    assert name.is_symlink()


def test_only_sqlite_may_lock_in_a_folder_whose_name_is_anothers(empty_site, prefix):
    head, _ = hashed_name(prefix)
    empty_site.run("run", "--detach", "--name", "holder", "--", "python3", "-c",
                   head + "step(try_to_make())")
    empty_site.wait_for_lines("holder", 1)

    shown = empty_site.run("run", "--", "python3", "-c", head + """
import errno, fcntl, sqlite3
os.makedirs(name, 0o700, exist_ok=True)
for lock in fcntl.flock, fcntl.lockf:
    try: lock(open(name + "/lock", "w"), fcntl.LOCK_EX)
    except OSError as error: print(errno.errorcode[error.errno])
sqlite3.connect(name + "/db").executescript("PRAGMA journal_mode = WAL; CREATE TABLE t (n)")""")

    assert shown.stdout == "ENOLCK\nENOLCK\n"
    assert "private to another process" in shown.stderr


@pytest.mark.parametrize("fails", [False, True])
def test_an_upgrade_takes_its_programs_private_name_again_and_it_stays_reserved(
        empty_site, prefix, fails):
    site, (head, name) = empty_site, hashed_name(prefix)
    program = head + """
import perdure, sys, time
os.open(name, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
if sys.argv[1] == "False":
    os.mkdir("a-change")  # The old program ends before that.
print("has it", flush=True)
while sys.argv[1] != "True":
    perdure.upgrade_point()
    time.sleep(0.01)
sys.exit(1)"""
    site.run("run", "--detach", "--name", "job", *LIBRARY, "--", "python3", "-c", program, "old")
    site.wait_for_lines("job", 1)

    with site.start("upgrade", "job", "--watch", 600, "--", "python3", "-c", program,
                    fails) as upgrade:
        if fails:
            assert "the old one carries on" in upgrade.communicate()[1]
        site.wait_for_lines("job", 2)
        upgrade.kill()

    assert site.run("logs", "job").stdout == "has it\n" * 2
    assert name.is_symlink()
    site.run("pause", "job")
    site.run("kill", "job")
    assert not name.is_symlink()


def test_a_name_that_the_user_gave_is_the_hosts_whatever_its_mode(empty_site, prefix):
    claim = f"import os; os.open('{prefix}.run', os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)"
    empty_site.run("run", "--detach", "--name", "job", "--", "sh", "-ec", f"""
        mkdir -m 700 {prefix}.results; python3 -c "{claim}"; mktemp -d {prefix}.XXXXXX
        sleep 1000""")
    empty_site.wait_for_lines("job", 1)

    made = files_from(prefix.parent, prefix.name + ".")
    assert sorted(path.suffix for path in made) == [".results", ".run"]


def test_a_name_that_stands_in_a_script_is_the_hosts_whatever_its_mode(empty_site, prefix):
    (empty_site.work / "job.py").write_text(f"""
import os, tempfile, time
os.open("{prefix}.run", os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
print(tempfile.mkstemp(prefix="{prefix}.")[1], flush=True)
time.sleep(1000)""")
    empty_site.run("run", "--detach", "--name", "job", "--", "python3", "job.py")
    empty_site.wait_for_lines("job", 1)

    assert [path.suffix for path in files_from(prefix.parent, prefix.name + ".")] == [".run"]


def test_a_name_that_is_put_together_from_a_scripts_words_is_the_hosts(empty_site, prefix):
    word = "".join(secrets.choice(string.ascii_lowercase) for _ in range(16))
    (empty_site.work / "job.py").write_text(f"""
import os, tempfile, time
folder, job = "{prefix.parent}", "{word}"
os.open(f"{{folder}}/{{job}}_report-{{7}}.run", os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
print(tempfile.mkstemp(".run", job + "_", folder)[1], flush=True)
time.sleep(1000)""")
    empty_site.run("run", "--detach", "--name", "job", "--", "python3", "job.py")
    empty_site.wait_for_lines("job", 1)

    names = [path.name for path in files_from(prefix.parent, word)]
    empty_site.run("kill", "job")
    for path in prefix.parent.glob(word + "*"):
        path.unlink()
    assert names == [word + "_report-7.run"]


def test_so_is_one_with_a_date_but_not_one_with_digits_that_may_be_random(empty_site, prefix):
    word = "".join(secrets.choice(string.ascii_lowercase) for _ in range(16))
    (empty_site.work / "job.py").write_text(f"""
import hashlib, os, time
os.chdir("{prefix.parent}")
job, digest, new = "{word}", hashlib.md5().hexdigest(), os.O_RDWR | os.O_CREAT | os.O_EXCL
os.open(job + "-" + digest[:8], new, 0o600)
os.open(job + "_" + str(20 * 1013505 + 9), new | os.O_NOFOLLOW, 0o600)
os.mkdir(job + "." + digest, 0o700)
os.open(job + "-" + str(3 ** 20), new, 0o600)
print("made", flush=True)
time.sleep(1000)""")
    empty_site.run("run", "--detach", "--name", "job", "--", "python3", "job.py")
    empty_site.wait_for_lines("job", 1)

    endings = {path.name.removeprefix(word) for path in files_from(prefix.parent, word)}
    empty_site.run("kill", "job")
    for path in prefix.parent.glob(word + "*"):
        path.rmdir() if path.is_dir() else path.unlink()
    assert endings == {"_20270109"}


def test_named_pipes_in_a_closed_folder_of_the_hosts_are_as_on_linux(empty_site, prefix):
    script = f"""cd {prefix.parent}; one={prefix.name}.1 two={prefix.name}.2
        mkdir -m 700 $one; mkdir $one/sub; mkfifo $one/sub/a; ln $one/sub/a $one/b
        mv $one/sub/a $one/sub/c; mv $one $two; find $two -printf '%p %y\\n' | sort
        echo sent > $two/b & cat $two/sub/c
        mkfifo $two/b $two/none/d 2>&1 || rmdir $two/sub 2>&1 || rm -r $two"""
    native = subprocess.check_output(["sh", "-ec", script], text=True, env=empty_site.env)

    assert empty_site.run("run", "--", "sh", "-ec", script).stdout == native


def test_a_nameless_file_in_a_folder_of_the_hosts_can_be_mapped(empty_site, prefix):
    empty_site.run("run", "--", "python3", "-c", f"""
import mmap, tempfile
file = tempfile.TemporaryFile(dir="{prefix}")
file.truncate(1)
mmap.mmap(file.fileno(), 1)[0] = 7
assert list(file.read()) == [7]""")

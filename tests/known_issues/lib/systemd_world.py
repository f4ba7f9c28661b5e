"""Machines that each have a private root (an overlay in memory), the Debian package, and a real
systemd with only the package's units. Each has its own mount, network, PID, IPC and cgroup
namespaces. Needs root, cgroup2, and the package in PERDURE_DEB."""
import os
import sys

if not os.environ.get("SYSTEMD_INSIDE"):
    os.execvpe(
        "unshare",
        ["unshare", "-mn", "--propagation", "private", sys.executable, "-B", *sys.argv],
        {**os.environ, "SYSTEMD_INSIDE": "1"},
    )
import atexit
import contextlib
import secrets
import signal
import subprocess
import tempfile
import time
import traceback

CONTROL = os.environ.get("CONTROL") == "1"
DEB = os.environ["PERDURE_DEB"]
TMP = tempfile.mkdtemp(prefix="units-")
GROUP = (
    next(line.split()[1] for line in open("/proc/mounts") if " cgroup2 " in line)
    + open("/proc/self/cgroup").read().split("0::")[1].strip()
    + "/"
    + os.path.basename(TMP)
)
machines, result = [], ["SET-UP FAILED: the script was stopped early"]
BOOT = """set -e; cd $1
mount -t proc proc proc; mount --bind -o ro proc/sys proc/sys; mount -t sysfs -o ro sys sys
mount -t cgroup2 groups sys/fs/cgroup
mount -t tmpfs -o mode=755 dev dev; mount -t tmpfs -o mode=755 run run; mount -t tmpfs tmp tmp
for d in null zero full random urandom tty; do cp -a /dev/$d dev/; done
mkdir -p old; pivot_root . old; umount -l /old
exec env -i container=other SYSTEMD_UNIT_PATH=/etc/systemd/system:/units setpriv --bounding-set -sys_time,-sys_module,-sys_rawio,-syslog,-mknod \
  /lib/systemd/systemd --unit=multi-user.target --log-target=null"""


def sh(text):
    return subprocess.run(text, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout


def until(test, limit=30):
    end = time.time() + limit
    while not (value := test()) and time.time() < end:
        time.sleep(0.2)
    return value


def end(code, text):
    result[0] = ["PASS: ", "FAIL: ", "SET-UP FAILED: "][code] + " ".join(text.split())
    sys.exit(code)


def verdict(right, text):
    end(0 if right else 1, text)


def need(condition, text):
    if not condition:
        end(2, text)


class Machine:
    def __init__(self, n, parts):
        self.n, self.parts, self.root, self.init = n, parts, f"{TMP}/m{n}/root", None
        machines.append(self)
        sh(
            f"cd {TMP}; mkdir -p m{n}/root m{n}/upper m{n}/work; mount -t overlay -o"
            f" lowerdir=/,upperdir=m{n}/upper,workdir=m{n}/work root {self.root}"
        )
        sh(
            f"""set -e; cd {self.root}; rm -rf ./etc/systemd/system; mkdir -p units/service.d etc/systemd/system var/log/units
            dpkg-deb --fsys-tarfile {DEB} | tar x --keep-directory-symlink -C {self.root}; cp usr/lib/systemd/system/perdure* units/
            systemd-sysusers --root {self.root} perdure.conf 2>/dev/null
            for t in sysinit basic multi-user network-online shutdown; do echo '[Unit]' > units/$t.target; done
            printf '[Service]\\nStandardOutput=append:/var/log/units/%%n\\n' > units/service.d/log.conf"""
        )
        self.net = subprocess.Popen(["unshare", "-n", "sleep", "3600"])
        until(lambda: os.readlink(f"/proc/{self.net.pid}/exe").endswith("sleep"))
        sh(
            f"ip link add v{n} type veth peer name eth0 netns {self.net.pid} && ip link set"
            f" v{n} master hub up && nsenter -t {self.net.pid} -n sh -c 'ip addr add"
            f" 10.0.0.{n + 1}/24 dev eth0; ip link set eth0 up; ip link set lo up'"
        )
        os.makedirs(f"{GROUP}/m{n}")
        self.boot()

    def boot(self):
        self.outer = subprocess.Popen(
            [
                "sh",
                "-c",
                f'echo $$ > {GROUP}/m{self.n}/cgroup.procs && exec "$@"',
                "-",
                "nsenter",
                "-t",
                str(self.net.pid),
                "-n",
                "unshare",
                "-mpiuCf",
                "--kill-child",
                "sh",
                "-c",
                BOOT,
                "-",
                self.root,
            ],
            stdin=subprocess.DEVNULL,
            start_new_session=True,
        )
        self.init = int(
            until(lambda: open(f"/proc/{self.outer.pid}/task/{self.outer.pid}/children").read())
        )
        need(
            until(lambda: os.readlink(f"/proc/{self.init}/exe").endswith("systemd")),
            "systemd did not start",
        )
        need(
            until(lambda: self.as_root("systemctl is-active multi-user.target").returncode == 0),
            "systemd does not answer",
        )

    def halt(self):
        if self.init and self.outer.poll() is None:
            self.outer.kill()
            self.outer.wait()
            until(lambda: "populated 0" in open(f"{GROUP}/m{self.n}/cgroup.events").read())
        self.init = None

    def as_root(self, text, before=(), show=False, timeout=100):
        done = subprocess.run(
            [
                "nsenter",
                "-t",
                str(self.init),
                "-m",
                "-n",
                "-p",
                "-i",
                "-u",
                "-r",
                "-w",
                "env",
                "-i",
                "PATH=/usr/sbin:/usr/bin",
                "HOME=/root",
                "PERDURE_DIR=/etc/perdure",
                *before,
                "timeout",
                str(timeout),
                "bash",
                "-c",
                text,
            ],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        if show:
            print(
                f"m{self.n}{'$' if before else '#'} {text[:150]}\n{done.stdout}[{done.returncode}]",
                flush=True,
            )
        return done

    def as_user(self, text, **more):
        return self.as_root(
            text,
            [
                "HOME=/var/lib/perdure",
                "setpriv",
                "--reuid=perdure",
                "--regid=perdure",
                "--clear-groups",
            ],
            **more,
        )

    def enable(self):
        units = " ".join("perdure-" + part.replace("-", "@") for part in self.parts)
        need(
            self.as_root("systemctl enable --now perdure.target " + units).returncode == 0,
            "cannot enable the units",
        )


def install(edit=lambda text: text):
    """Steps 1 to 4 of "A site on real machines", with the package's example."""
    import tomllib

    text = edit(
        sh(f"dpkg-deb --fsys-tarfile {DEB} | tar xO ./usr/share/perdure/examples/site.toml")
    )
    key = secrets.token_hex(32)
    for n, table in enumerate(tomllib.loads(text)["machine"]):
        machine = Machine(n, table["parts"])
        os.makedirs(machine.root + "/etc/perdure")
        with open(machine.root + "/etc/perdure/site.toml", "w") as file:
            file.write(text)
        machine.as_root(
            f"install -d -o perdure -g perdure -m 750 /var/lib/perdure; echo {key} | install -o"
            " perdure -g perdure -m 600 /dev/stdin /var/lib/perdure/key"
        )
        machine.enable()
    need(
        until(
            lambda: "no account" in machines[0].as_user("perdure ledger balance none").stdout, 90
        ),
        "the site did not start",
    )
    return text


@atexit.register
def tidy():
    signal.alarm(0)
    for machine in machines:
        machine.halt()
        with contextlib.suppress(AttributeError):
            machine.net.kill()
    time.sleep(0.5)
    for folder, _, _ in os.walk(GROUP, topdown=False):
        os.rmdir(folder)
    subprocess.run(["umount", "-l", TMP])
    os.rmdir(TMP)
    print(result[0], flush=True)


def broke(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    end(2, f"{kind.__name__}: {error}"[:300])


sys.excepthook = broke
signal.signal(signal.SIGALRM, lambda *_: end(2, "not finished in time"))
signal.signal(signal.SIGTERM, lambda *_: end(2, "stopped"))
signal.alarm(400)
os.umask(0o022)
sh(
    f"mount -t tmpfs -o size=4G,mode=755 units {TMP} && ip link set lo up && ip link add hub type"
    " bridge && ip link set hub up"
)

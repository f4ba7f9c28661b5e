"""Prints what /proc says of this process, its threads and its children."""

import mmap
import os
import resource
import signal
import subprocess
import threading
import time
from pathlib import Path


def stat(who):
    return Path(f"/proc/{who}/stat").read_text().rpartition(")")[2].split()


def status(who, label):
    lines = Path(f"/proc/{who}/status").read_text().splitlines()
    return dict(line.partition(":")[::2] for line in lines)[label].split()[0]


def wait_until(who, state):
    while stat(who)[0] != state:
        time.sleep(0.01)


child = subprocess.Popen(["nap", "100"], executable="/bin/sleep", env={"MARK": "1"}, cwd="/usr",
                         stdout=subprocess.PIPE, start_new_session=True)
folder = Path(f"/proc/{child.pid}")
wait_until(child.pid, "S")
print(str(child.pid) in os.listdir("/proc"), [(folder / name).read_bytes()
                                              for name in ("cmdline", "environ", "comm")])
print(os.readlink(folder / "cwd"), os.readlink(folder / "exe"), sorted(os.listdir(folder / "fd")))
print(stat(child.pid)[1:4] == [str(os.getpid()), str(child.pid), str(child.pid)])
print(Path("/proc/thread-self/children").read_text() == f"{child.pid} ")
child.send_signal(signal.SIGSTOP)
wait_until(child.pid, "T")
held = os.open(folder / "stat", os.O_RDONLY)
print(os.pread(held, 999, 0).split()[1:3])
child.kill()
wait_until(child.pid, "Z")
print(os.pread(held, 999, 0).split()[1:3], (folder / "cmdline").read_bytes())
child.wait()
print(folder.exists())

release = threading.Event()
thread = threading.Thread(target=release.wait)
thread.start()
wait_until(f"self/task/{thread.native_id}", "S")
print(len(os.listdir("/proc/self/task")), status("self", "Threads"), stat("self")[0],
      status(thread.native_id, "Tgid") == str(os.getpid()))
release.set()

resource.setrlimit(resource.RLIMIT_NOFILE, (100, 200))
print([line for line in Path("/proc/self/limits").read_text().splitlines() if "open files" in line])

with open("/bin/sh", "rb") as shell, mmap.mmap(shell.fileno(), 4096, mmap.MAP_PRIVATE, offset=8192):
    maps = [line.split() for line in Path("/proc/self/maps").read_text().splitlines()]
    print([line[1:3] for line in maps if line[-1] == os.path.realpath("/bin/sh")])
    print(any(line[-1].endswith("/libc.so.6") for line in maps))

untouched = mmap.mmap(-1, 256 << 20, mmap.MAP_PRIVATE)
print(int(status("self", "VmRSS")) < 64 << 10 < int(status("self", "VmSize")),
      resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss > 0)

machine = os.open("/proc/stat", os.O_RDONLY)
first = os.pread(machine, 99, 0).split()[1:4]
while os.pread(machine, 99, 0).split()[1:4] == first:
    pass
uuid = Path("/proc/sys/kernel/random/uuid")
print(uuid.read_text() != uuid.read_text(), len(uuid.with_name("boot_id").read_text()))

"""What is open stays itself, whoever renames or removes it.

`elsewhere` acts through the folder in argv[1], which is the working folder under another name, so
that the process cannot tell its own changes from those of others.
"""

import ctypes
import errno
import os
import shutil
import subprocess
import sys

libc = ctypes.CDLL(None, use_errno=True)
top = os.getcwd()
other = sys.argv[1] if len(sys.argv) > 1 else top
AT_SYMLINK_FOLLOW = 0x400


def show(label, action):
    try:
        result = action()
    except OSError as error:
        result = errno.errorcode[error.errno]
    print(label, str(result).replace(top, "TOP"), flush=True)


def put(path, text, **more):
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644, **more), "w") as file:
        file.write(text)


def get(path, **more):
    with open(os.open(path, os.O_RDONLY, **more)) as file:
        return file.read()


def elsewhere(action, *paths):
    return action(*(f"{other}/{path}" for path in paths))


def tree():
    return sorted((f"{folder}/{name}", get(f"{folder}/{name}"))
                  for folder, _, names in os.walk(top) for name in names)


for folder in ("job", "done", "out"):
    os.mkdir(folder)
put("job/input", "monday")
put("done/near", "beside the new place")
os.symlink("../near", "job/way")
out = os.open("out", os.O_PATH)
os.chdir("job")

elsewhere(os.rename, "job", "done/job")
elsewhere(os.rename, "out", "out.old")
for folder in ("job", "out"):
    elsewhere(os.mkdir, folder)
put(f"{other}/job/input", "tuesday")
show("relative", lambda: get("input"))
show("child", lambda: subprocess.check_output(["cat", "input"]))
show("dots", lambda: get("../near"))
show("link with dots", lambda: get("way"))
show("getcwd", os.getcwd)
show("cwd link", lambda: (os.readlink("/proc/self/cwd"), get("/proc/self/cwd/input")))
put("plan", "planned")
put("note", "noted", dir_fd=out)
show("two folders", lambda: os.rename("plan", "plan", dst_dir_fd=out))
show("to a full path", lambda: os.link("input", f"{top}/twin"))
show("from a full path", lambda: os.rename(f"{top}/twin", "twin"))
show("through /proc", lambda: sorted(os.listdir(f"/proc/self/fd/{out}")))
show("fchdir", lambda: (os.fchdir(out), os.getcwd(), sorted(os.listdir())))
show("tree", tree)

os.chdir(top)
put("file", "first")
readable, bare = os.open("file", os.O_RDONLY), os.open("file", os.O_PATH)
elsewhere(os.rename, "file", "moved")
put(f"{other}/file", "second")
for descriptor in (readable, bare):
    link = f"/proc/self/fd/{descriptor}"
    show("reopen", lambda link=link: (get(link), os.readlink(link)))
    show("below a file", lambda link=link: get(link + "/x"))
show("write", lambda: (put(f"/proc/self/fd/{bare}", "written"), get("moved"), get("file")))
show("fstat", lambda: os.fstat(bare).st_size)
os.chmod(f"/proc/self/fd/{bare}", 0o600)
show("chmod", lambda: [oct(os.stat(name).st_mode) for name in ("moved", "file")])
libc.linkat(-100, b"/proc/self/fd/%d" % bare, -100, b"again", AT_SYMLINK_FOLLOW)
show("link", lambda: get("again"))
elsewhere(os.unlink, "again")
elsewhere(os.unlink, "moved")
show("removed", lambda: (get(f"/proc/self/fd/{bare}"), os.fstat(bare).st_nlink))

os.symlink("target", "pointer")
pointer = os.open("pointer", os.O_PATH | os.O_NOFOLLOW)
elsewhere(os.rename, "pointer", "pointer.old")
show("readlinkat", lambda: os.readlink("", dir_fd=pointer))
show("of a folder", lambda: os.readlink("", dir_fd=out))

os.mkdir("gone")
os.chdir("gone")
elsewhere(os.rmdir, "gone")
elsewhere(os.mkdir, "gone")
show("in a removed folder", lambda: put("lost", ""))
show("its status", lambda: os.stat(".").st_nlink)
show("its path", os.getcwd)
show("entered again", lambda: (os.fchdir(os.open(".", os.O_RDONLY)), os.getcwd()))
show("its parent", lambda: (os.chdir(".."), os.getcwd(), os.listdir("gone")))

shutil.copy("/bin/echo", "tool")
tool = os.open("tool", os.O_PATH)
elsewhere(os.rename, "tool", "tool.old")
shutil.copy("/bin/false", f"{other}/tool")
if os.fork() == 0:
    os.execve(tool, ["tool", "fexecve ran the old one"], {})
show("fexecve", lambda: os.wait()[1])

shutil.copy("/bin/dash", "shell")
script = "echo; read x; exec /proc/self/exe -c 'echo still the shell'"
pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
with subprocess.Popen(["./shell", "-c", script], **pipes) as shell:
    shell.stdout.readline()
    show("write while it runs", lambda: put("shell", "spoiled"))
    show("truncate while it runs", lambda: os.truncate("shell", 0))
    elsewhere(os.rename, "tool", "shell")
    show("exe link", lambda: shell.communicate(b"\n")[0])
with open("tool.old", "a"):
    show("run while it is written", lambda: subprocess.call("./tool.old"))
show("afterwards", lambda: (subprocess.call("./tool.old"), put("tool.old", "")))

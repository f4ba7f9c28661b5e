#!/usr/bin/python3
"""An old snapshot takes the place of a disk whose top takes no mark. Before the server starts, the
host touches its top and the file that lacks a confirmed write. Right: it is refused. CONTROL=1
touches only the top."""

from known_case import (CONTROL, FILES, MOUNT, ONLY_STORAGE, TMP, attempt, mount, new_disk,
                        perdure, read, sh, unmount, verdict, write)

DISK = FILES + "/disk"
perdure("up", *ONLY_STORAGE)
new_disk(TMP + "/now")
mount(TMP + "/now", DISK)
write(DISK + "/log", "old ")
sh("chattr", "+i", DISK)
unmount(DISK)
sh("cp", TMP + "/now", TMP + "/old")
mount(TMP + "/now", DISK)
perdure("run", *MOUNT, "--", "sh", "-c", "printf confirmed >> disk/log")
perdure("down")
unmount(DISK)
mount(TMP + "/old", DISK)
sh("chattr", "-i", DISK)
sh("touch", DISK, *([] if CONTROL else [DISK + "/log"]))
status = attempt("up").returncode
verdict(status != 0, f"up gave {status}, and the file has '{read(DISK + '/log')}'")

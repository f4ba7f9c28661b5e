#!/usr/bin/python3
"""A daemon holds a lock on its pid file, and has been told the size of its log. Its pinned server
crashes, and the host adds a line to that log. Right: the daemon goes on, since its lock was kept."""

from known_case import (FILES, MOUNT, ONLY_STORAGE, ended, kill, perdure, put, python, reach, read,
                        start, verdict, write)

perdure("up", *ONLY_STORAGE)
start("daemon", python("""
import fcntl
fcntl.flock(os.open("pid", os.O_WRONLY | os.O_CREAT), fcntl.LOCK_EX)
log = open("log", "ab", buffering=0)
log.write(b"started;")
hold()
log.write(b"went on;")
"""), *MOUNT)
reach("daemon")
kill("storage-0")
write(FILES + "/log", "host;", "a")
perdure("up")
put("go")
words, log = ended("daemon"), read(FILES + "/log")
verdict(log == "started;host;went on;", f"the daemon said '{words}', and its log has {log}")

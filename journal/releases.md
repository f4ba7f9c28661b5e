# One release for every way of closing

## The problem

Two things must happen outside the image when a file is closed: its locks are freed, and a renamed temporary file moves to the host. Release 0.4.0 did the second only in `close`, and waited for the first only in `munmap` and for `fcntl`'s locks.
Two bugs showed it: [a closed file stayed locked](bugs/a-closed-file-stayed-locked.md), and [a renamed file stayed private](bugs/a-renamed-temporary-stayed-private.md).

## The options

| Option | Outcome |
|---|---|
| Add the wait to each call that can close a file | Not built. A file's last owner may also be a mapping, a working folder, another thread's read or a message in a socket. That list is how the bugs arose |
| Hold back all of the image's output while a release is pending, as for a burst | Not built. One child's lock would silence every thread for as long as its server or a proxy is down, which narrows **progress** |
| Number the releases, and hold back only the call or exit that began one | Chosen |

## The design

A destructor only queues a release. `attempt_system_call` compares the newest number before and after each attempt, and keeps the call's result in its memo until those releases are over. So no handler knows of it.
It [waits for no earlier ones](bugs/a-close-waited-for-another-server.md), and a file that surely has no lock begins none.
An exit does the same with its announcement, and keeps the process's pipes and sockets open until then. A move to the host is a departure, with a memo of its own that `Vfs::tidy` runs, since its process may be dead.

`tests/kernel/releases_test.cc` tries seven ways to close with seven kinds of file, each with a crash during the release. `before_close` remains only for the logs of earlier releases.

# What /tmp is

**Problem.** `/tmp` and `/var/tmp` were private. `perdure run -- mv data /var/tmp/archive/` destroyed the file with status 0,
and `perdure run -- sh /tmp/job.sh` could not find its script.

**Options**, for a personal site. Only the last was built; the others were dropped on paper.

| Option | Why not |
|---|---|
| Mount the host's | A reboot empties `/tmp`, so `sort` would resume without its runs. Named pipes, sockets and shared mappings there would fail, and each scratch write would wait for a disk |
| The same, with `TMPDIR` set to a private folder | What `mktemp` made and the program left would still vanish, and fixed paths of sockets would fail |
| Read through to the host, and keep every new name private until the end | A log could not be watched, and two processes would both get the same lock file |
| Mount the host's, but keep private what is made as `mkstemp` and `mkdtemp` make it, and hand that over at the end | Chosen |

The test is the flags and the mode before the umask. `O_RDWR` is part of it because `cp` and `mv` also create with `O_EXCL` and 0600.
A lock file that is made exactly like a temporary one is still private. `sed -i` made the rename from private to host necessary.

A site of many machines has no one host to show. There the files that the command names are bundled. At first the end only named
what was lost, but `mv /data/x /var/tmp/` still destroyed a file with status 0. A failing status was dropped on paper: many programs leave junk in
`/tmp`, and `HOME` is there. So was an ordinary journal, since a write to one stops an upgrade's rollback and sets a taken message aside. What is left
now goes into a stream of its own, as a tar archive.

# What Perdure promises

All that the requirements, the README and the docs of release 0.1.0 (`667514e`) promise about durability, right answers, isolation,
secrecy and progress. Speed is left out. Each broken promise is a bug, even a known one. Keep the IDs, weaken no row, and add new rows at the end.

- **Source** is a page of `docs/`, the requirements ("brief"), or a property of [the lab's checker](../docs/design/checker.md). Where the docs of
  0.1.0 promised less than those, or excepted something that loses data, gives a wrong answer, leaks or hangs, the row has the stronger promise and says **Gap**.
- **Judge** names the methods of `tests/check/judge.py`, the clients, and the kinds of fault that aim at the promise. Every other fault
  runs against it too. [The check](../tests/check/README.md) prints one line for each such row, and reads the list from this page.
- **Cases** are scripts that each reproduced one bug of 0.1.0. They are not part of the check. The README's known issues list the bugs that are still open.
- **Tests** are the project's own, which were not run for this list.
- **At `667514e`** has the sum of three runs of 600 s with the seeds 44773, 25743 and 63247 on nine busy cores, and a run of each case.
  Rows 92 to 98 have two later runs: 720 s with the seed 72493, and 600 s with 41980.
- **Latest** is from the check's run on `14ee8f6` with the seed 325885.
  `held` means only that this load did not break the promise:
  one that a case breaks is broken. [Runs of the check](check-runs.md) has every run.

## Nothing that was confirmed is lost

| | ID | Promise | Source | Checked by | At `667514e` | Latest |
|--:|---|---|---|---|---|---|
| 1 | `journals` | An acknowledged journal write survives any crash, whole and in order. Any other is whole or absent. Journals outlive `kill`, `rm` and `--replace` | brief; guarantees; P1 | Judge: `streams`, after a last power cut; `trials`, in `orphans` | held under load, 159,867 events; **BROKEN** by cases | held, 75,793 events |
| 2 | `instant` | Memory, threads, children, handles and `/tmp` come back from one instant | brief; guarantees; P2 | Judge: `chains`; the client `family` | held, 3,406,640 events | held, 1,598,782 events |
| 3 | `checkpoints` | That instant is no older than a checkpoint that was reported | brief; guarantees; P3 | Judge: `steering`, in `checkpoint_then_power` | held under load, 8 events; **BROKEN** by cases | held, 2 events |
| 4 | `down-saves` | `down` checkpoints every process, and loses nothing | guarantees; running | Judge: `steering`, in `clean_stop` | held, 8 events | held, 2 events |
| 5 | `checkpoint-age` | With no fault, no checkpoint is older than two intervals. **Gap:** the docs call one overdue only 10 s later | brief; P3 | Judge: `ages`: at most 10 s, by `ps` | held, 1,085 events; **BROKEN** at scale | held, 527 events |
| 6 | `slow-disk` | On a slow disk calls go on, and no checkpoint starves. **Gap:** the docs list no slow disk | brief; P3, P9 | Judge: `ages`, in `slow_disks`: 30 s for each | **BROKEN** in 3 of 3 runs, and by cases | held, 12,358 events |
| 7 | `failed-sync` | A write that `fsync` confirmed survives a failed write-back and a kill of its server | guarantees; design/storage | Judge: `trials`, in `failed_sync`. Also `failed-sync-then-kill.sh` | **BROKEN** in 3 of 3 runs | held, 1 event |
| 8 | `command-writes` | A command's write happens once if it gave 0, and otherwise at most once. `storage put` is whole or absent | programming; reference | Judge: `clerk` | held under load, 8,328 events; **BROKEN** by cases | held, 1,919 events |
| 9 | `host-edits` | A server's restart never undoes another program's later edit. **Gap:** design/storage allows it after a reboot or a new mount | brief (at most once); P5 | Judge: `trials`, in `host_edits`. Also `redo-after-clean-down.sh` | **BROKEN** in 3 of 3 runs, and by cases | held, 4 events |
| 10 | `host-appends` | Appends by durable programs and by the host's never overwrite each other | guarantees | Judge: `trials`, in `host_shares` | held under load, 4,477 events; **BROKEN** by cases | held, 832 events |
| 11 | `old-copy` | An empty or old server disk is refused, and calls wait until the right one is back | guarantees; P7 | Judge: `copies`, in `old_server`, `wipe_server` | held under load, 13 events; **BROKEN** by cases | held, 8 events |
| 12 | `fresh-copy` | So is a copy that is only a moment old, even if the payer has ended or was a command. **Gap:** the docs except the last 2 s | brief; P5, P7 | Judge: `copies`, in `fresh_copy_*`. Also `fresh-copy-served.sh` | **BROKEN** in 3 of 3 runs | held, 12 events |
| 13 | `own-past` | A process is never served from a copy that lacks what it has seen | guarantees; design/server-kit | Judge: the client `spender` | held under load, 9 events; **BROKEN** by cases | held, 3 events |
| 14 | `output` | Each byte of output counts once, and what was shown is never taken back | guarantees | Judge: `streams`, `typing` | held, 81,358 events | held, 37,747 events |
| 15 | `input` | Each byte of standard input arrives once, while its command lives | guarantees | Judge: `typing` | held, 206,703 events | held, 70,556 events |
| 16 | `input-resumed` | If that command dies, a `resume` or a repeated `run` never ends with 0 on other input | guarantees; running | Judge: `trials`, in `input_from_file`. Also `stdin-after-resume.sh` | **BROKEN** in 3 of 3 runs | held, 3 events |
| 17 | `retention` | Only the oldest whole writes go, and only those that a limit allows. Offsets stay, and readers are told | guarantees; upgrading-programs | Judge: `retention`, for sizes. Not ages, nor `retain` | held under load, 68 events; **BROKEN** by cases | held, 12 events |
| 18 | `saved-copies` | Saving journals destroys no earlier copy. Files and children are not dropped with status 0 and no word. **Gap:** the docs allow the last | reference; porting | Cases: `journal-into-overwrites.sh`, `private-tmp-loses-files.sh`, `children-cut-off.sh` | **BROKEN** | not judged by the check |
| 19 | `databases` | A database that may lose writes is refused, and one site's data is not taken by another. **Gap:** the docs look only at each connection, and only warn of sites | running; design/external-databases | Cases: `redis-setting-changed-later.sh`, `two-sites-one-database.sh` | **BROKEN** | not judged by the check |
| 20 | `failover` | A ledger follows a failover to a synchronous standby, and loses nothing | running | Tests: `test_a_failover_to_a_synchronous_standby` | not run | not judged by the check |
| 21 | `torn-writes` | A power cut at any write, also of the first start, leaves a site that starts | field-cases | Tests: `APowerCutAtAnyWriteLosesNothingCommitted`, `test_a_site_whose_first_start_lost_power` | not run | not judged by the check |
| 22 | `releases` | Processes carry on under another release, in either direction. Newer data is refused and never overwritten | guarantees; formats | Tests: `test_a_site_is_upgraded_rack_by_rack`, `test_no_kind_of_part_touches_a_newer_folder`, `test_a_stored_site_opens` | not run | not judged by the check |

## Answers are right

| | ID | Promise | Source | Checked by | At `667514e` | Latest |
|--:|---|---|---|---|---|---|
| 23 | `history` | What the outside has seen is never undone or contradicted, even by a replaced copy, or with a node's disk wiped, rotten or old | brief; guarantees; P4 | Judge: `chains`, `effects` | held under load, 601,773 events; **BROKEN** by cases | held, 270,474 events |
| 24 | `once-transfers` | A transfer has one effect if it succeeded, and none if it was refused or cancelled. Money is conserved | brief; guarantees; P5 | Judge: `ledgers`, on SQLite and PostgreSQL | held under load, 589,180 events; **BROKEN** by cases | held, 288,369 events |
| 25 | `once-files` | Each write on a mount lands once and whole, and for good after `fsync` or `close` | brief; guarantees; P5 | Judge: `appends` | held under load, 61,407 events; **BROKEN** by cases | held, 22,859 events |
| 26 | `once-names` | A create or a rename happens once, and has one winner | brief; guarantees; P5 | Judge: `names` | held under load, 8,318 events; **BROKEN** by cases | held, 2,905 events |
| 27 | `overlap` | The same holds for calls that a checkpoint or a crash catches in flight | brief; P11 | Judge: `effects`, on transfers and appends that span an outage | held, 3,034 events | held, 863 events |
| 28 | `results` | A repeat gets the first outcome, which is the server's | brief; guarantees; P6 | Judge: `ledgers`, `queues` | held under load, 385,303 events; **BROKEN** by cases | held, 180,332 events |
| 29 | `reads` | A read or a refusal fits a state that the server had during the call | design/files; P6, P8 | Judge: `reads`, `names` | held under load, 300,428 events; **BROKEN** by cases | held, 152,219 events |
| 30 | `order` | Calls on a handle apply in the order issued, and messages leave oldest first | brief; guarantees; P8 | Judge: `in_order`, `ledgers`, `queues` | held under load, 893,445 events; **BROKEN** by cases | held, 412,865 events |
| 31 | `refusals` | An error has a cause. A server that is down is no error | brief; programming; P9 | Judge: `outcomes` | held under load, 262,098 events; **BROKEN** by cases | held, 142,931 events |
| 32 | `handles` | A handle reaches its own object, after a rename, an unlink or a restart at a new address | brief; guarantees; P7 | Judge: the client `filer` | held under load, 16,469 events; **BROKEN** by cases | held, 5,562 events |
| 33 | `stale-handles` | `ESTALE` comes only once an operator has accepted a loss, and then for good | brief; programming; P7 | Judge: `staleness`, in `rebind` | held under load, 16 events; **BROKEN** by cases | held, 4 events |
| 34 | `moved-folder` | Open files survive the runbook's move of a storage server. **Gap:** design/storage gives `ESTALE` | runbook; P7 | Judge: the client `keeper`, in `moved_folder`. Also `moved-storage-folder.sh` | **BROKEN** in 3 of 3 runs | held, 3 events |
| 35 | `working-folder` | The working folder stays its own when another process renames it. **Gap:** design/files goes by its path | brief; P7 | Judge: the client `worker`, in `renamed_folder`. Also `working-folder-renamed.py` | **BROKEN** in 3 of 3 runs | held, 1 event |
| 36 | `file-identity` | Files of different file systems under one server are never confused | design/storage | Cases: `cloned-disk-identity.sh` | **BROKEN** | not judged by the check |
| 37 | `clock` | The monotonic clock never goes back | guarantees; P12 | Judge: `clocks` | held, 3,374,225 events | held, 1,577,672 events |
| 38 | `sleeps` | A sleep or a timeout gets its whole allowance | guarantees; P12 | Judge: `timeouts` | held, 59,119 events | held, 27,925 events |
| 39 | `outage` | An outage uses none of that allowance | brief; guarantees; P12 | Judge: `clocks`, at power cuts of every node | held under load, 500 events; **BROKEN** by cases | held, 101 events |
| 40 | `timeouts-true` | A call to a live server does not time out because of a restore, an absent name service or a link that comes and goes. **Gap:** design/calls counts time out of reach | brief; P12 | Judge: `timeouts`, with an allowance of 4 s | **BROKEN** in 3 of 3 runs, and by cases | held, 5,601 events |
| 41 | `timeouts-fire` | A call to a dead server does time out | design/calls; P12 | Judge: `absences`, in `server_away` | held, 11 events | held, 4 events |
| 42 | `wall-clock` | After a resume the wall clock jumps, and a deadline on it is kept. **Gap:** design/kernel counts running time | running | Cases: `wall-clock-deadline.py` | **BROKEN** | not judged by the check |
| 43 | `clock-steps` | Every promise holds when a machine's wall clock steps | guarantees | Cases. The judge steps no clock | **BROKEN** by cases | not judged by the check |
| 44 | `queues` | A message is queued, or lent to one process, or removed once | guarantees; P5 | Judge: `queues`, on SQLite and Redis | held under load, 69,804 events; **BROKEN** by cases | held, 30,376 events |
| 45 | `let-go` | The messages, leases and locks of a process that has ended are let go, even if its servers were away | brief; guarantees; P13 | Judge: `queues`; the client `heir`, in `orphans` | held under load, 168 events; **BROKEN** by cases | held, 37 events |
| 46 | `dequeue-interrupted` | So is the message of a `queue dequeue` that is killed. **Gap:** programming says that it may stay taken | guarantees | Judge: `trials`: within 40 s. Also `interrupted-dequeue.sh` | **BROKEN** in 3 of 3 runs | held, 1 event |
| 47 | `poison-job` | A job whose taker fails after paying is not paid again by each other worker. **Gap:** the docs only warn | brief (no duplicate transfers) | Cases: `poison-job.sh` | **BROKEN** | not judged by the check |
| 48 | `sockets` | Bytes to an outside peer are sent at most once | guarantees; design/sockets | Judge: `starts`, on the recorder's own connections | held, 223,134 events | held, 86,073 events |
| 49 | `signals` | A signal arrives once | guarantees | Judge: `steering` | held under load, 6,441 events; **BROKEN** by cases | held, 3,035 events |
| 50 | `ended` | A killed or replaced process stays ended, and a repeated `run` starts nothing twice | guarantees | Judge: `starts`, `steering`, `streams` | held under load, 1,426 events; **BROKEN** by cases | held, 336 events |
| 51 | `paused` | A paused process stays paused through crashes | guarantees | Judge: `steering`, in `pause` | held, 24 events | held, 6 events |
| 52 | `upgrades` | After status 0 the new program runs. The old one's writes are applied and its leases let go, and it changes nothing later. Streams and the clock pass on | guarantees; upgrading-programs | Judge: `upgrades`, `ledgers`, `streams`, with a crash aimed at each | held under load, 101 events; **BROKEN** by cases | held, 26 events |
| 53 | `upgrade-undone` | If the new program fails before a change, the old one carries on, and the command fails | guarantees; upgrading-programs | Judge: `upgrades`, in `failed_upgrade` | held under load, 15 events; **BROKEN** by cases | held, 5 events |
| 54 | `as-asked` | An upgrade that reports success runs the new code, and an option is honoured or refused | upgrading-programs; reference | Cases: `upgrade-keeps-old-bundle.sh`, `nonsense-options-accepted.sh` | **BROKEN** | not judged by the check |
| 55 | `linux` | A program gets Linux's answers, or a refusal by name. **Gap:** compatibility lists some wrong answers as differences | README; compatibility | Cases: `small-wrong-answers.py`, `limits-accepted-and-ignored.py`, `proc-tells-the-truth.py`, `shared-mapping-is-stale.py`, `open-file-outlives-its-mode.py` | **BROKEN** | not judged by the check |
| 56 | `real-programs` | Real programs give their native output through crashes, even if their files change | compatibility; field-cases | Tests: `test_real_programs`, `test_a_process_outlives_changes` | not run | not judged by the check |
| 57 | `parked` | A program that cannot be replayed or restored is parked with its state, and repeats nothing | guarantees; runbook | Tests: `test_a_program_that_pays_by_rdrand`, `test_a_cpu_that_lacks_a_feature` | tests not run; **BROKEN** by cases | not judged by the check |
| 58 | `kit` | A server that is built with the kit keeps the same promises | writing-a-server | Tests: `test_the_guides_server_conforms` | not run | not judged by the check |
| 59 | `planner` | The planner gives a feasible plan, and rejects only a job that has none | planner | Cases: `forbidden-arcs.py` | **BROKEN** | not judged by the check |

## Processes are kept apart

| | ID | Promise | Source | Checked by | At `667514e` | Latest |
|--:|---|---|---|---|---|---|
| 60 | `leases` | A lease has one holder, and nothing is accepted or believed under one that has ended | brief; guarantees; P13 | Judge: `leases` | held, 88,176 events | held, 37,099 events |
| 61 | `lease-term` | A lease lasts its term, and no longer | brief; guarantees; P13 | Judge: `leases`: never short, and with no fault at most 1 s long | held under load, 10,559 events; **BROKEN** by cases | held, 4,163 events |
| 62 | `locks` | A file lock excludes other processes. A holder that lost it gets `EIO` and changes nothing. A shared SQLite file stays whole | guarantees; design/locks | Judge: `locks` | held under load, 52,295 events; **BROKEN** by cases | held, 15,372 events |
| 63 | `host-locks` | It excludes the programs of the server's host too. **Gap:** design/locks says that they do not see it | guarantees | Judge: `trials`, in `host_shares`. Also `locks-ignore-host.sh` | **BROKEN** in 3 of 3 runs | held, 4 events |
| 64 | `identity` | No two processes have the same host name and process ID, and a resume changes neither. **Gap:** the docs say only that programs need no change | README; porting | Judge: `starts`; the client `timer`. Also `same-pid-and-host.py` | **BROKEN** in 3 of 3 runs | held, 1,993 events |
| 65 | `grants` | A process reaches only the servers that it was granted, and nothing above a mount | programming; design/files | Judge: the client `timer` | held under load, 17,128 events; **BROKEN** by cases | held, 7,584 events |
| 66 | `file-modes` | A program has the rights to files that it is told it has | running | Cases: `modes-on-a-mount.py` | **BROKEN** | not judged by the check |
| 67 | `neighbours` | One process's large fork or mapping, within the limits, ends and stops no other | guarantees; field-cases; design/files | Judge: `absences`, in `big_fork`, `big_map`: 45 s, and 20 s for others. Also `mmap-mounted-file-failovers.sh` | **BROKEN** in 3 of 3 runs, and by cases | held, 94 events |
| 68 | `no-orphans` | A program's host processes end with their node | design/address-spaces | Judge: `trials`, in `kill_parts`. The race at a start is in `orphan-stubs.sh` | held under load, 96 events; **BROKEN** by its case | held, 20 events |
| 69 | `sandbox` | A program cannot write the host's files, escape its stub or pass its limits | running; design/address-spaces | Tests: `test_guards`, `test_limits` | tests not run; **BROKEN** by cases | not judged by the check |
| 70 | `drains` | Nothing runs on a drained node, through restarts and a new disk | guarantees; maintenance | Judge: `steering`, by the address of each frame | held under load, 1,217 events; **BROKEN** by cases | held, 1,503 events |

## Secrets are kept

| | ID | Promise | Source | Checked by | At `667514e` | Latest |
|--:|---|---|---|---|---|---|
| 71 | `keys` | A rotation fails no call and can be repeated after a crash. The retired key is refused | guarantees; maintenance | Judge: `steering`, `outcomes`, in `rotate_key` | held under load, 8 events; **BROKEN** by cases | held, 4 events |
| 72 | `site-key` | Every port but that of metrics needs the key and uses TLS, and no program can read the key | architecture; design/network | Tests: `test_no_port_answers_a_peer_without_the_key`, `test_a_program_cannot_read_the_sites_key` | tests not run; **BROKEN** by cases | not judged by the check |
| 73 | `stolen-key` | Who has only a retired key cannot learn its successor. **Gap:** maintenance says that one who intercepts can | guarantees | Not checked. It needs a peer that speaks the protocol | not checked | not judged by the check |
| 74 | `passwords` | A database's password is not sent in the clear, nor open to programs. **Gap:** the docs have no TLS to Redis | running; install | Cases: `database-passwords-in-clear.sh`, `url-file-open-to-programs.sh` | **BROKEN** | not judged by the check |
| 75 | `other-users` | Another user of the machine gets only counts and parts' names, and no private file is made public | monitoring; running | Cases: `ports-and-ps.sh`, `storage-put-opens-mode.sh` | **BROKEN** | not judged by the check |
| 76 | `leftovers` | `rm --purge` deletes a process's secrets, and a core leaves out what the program has marked. **Gap:** watching says that a core holds all | reference; watching | Cases: `purge-leaves-secrets.sh`, `core-ignores-dontdump.sh` | **BROKEN** | not judged by the check |
| 77 | `dashboard` | The dashboard needs its token, changes nothing, and shows text as text. Metrics go only to listed machines | monitoring | Tests: `test_dashboard`, `test_another_machine_gets_nothing` | not run | not judged by the check |

## Work goes on, and trouble is told

| | ID | Promise | Source | Checked by | At `667514e` | Latest |
|--:|---|---|---|---|---|---|
| 78 | `progress` | Once the faults end, every process and part runs again, and every call gets a result or an explicit error | brief; guarantees; P9, P10 | Judge: `recoveries`, `outcomes`: 90 s | held under load, 1,062 events; **BROKEN** by cases, and with the seed 72493: see row 81 | held, 450 events |
| 79 | `absent-server` | An absent server delays only its own calls | guarantees; P10 | Judge: `absences`, in `server_away` | held under load, 33 events; **BROKEN** by cases | held, 11 events |
| 80 | `refill` | A node that comes back with a wiped, rotten or old disk is refilled | guarantees; runbook | Judge: `recoveries`: every shard is `ok` in 60 s | held under load, 94 events; **BROKEN** by cases, and with the seed 41980: see row 81 | held, 28 events |
| 81 | `own-disk` | Refilling does not fill a node's own disk | design/store | Cases: `node-fills-its-own-disk.sh` | known to be **BROKEN**, though the case passed twice on a busy machine. In both later runs the disk of a node that `rot_node` had struck filled up, which broke row 78 or 80 | not judged by the check |
| 82 | `down-interrupted` | After an interrupted `down`, `up` makes every process run | guarantees; reference | Judge: `recoveries`, in `interrupted_down`: 30 s. Also `interrupted-down-freezes-site.sh` | **BROKEN** in 3 of 3 runs | held, 1 event |
| 83 | `full-node` | Nodes that one process has filled can be freed with `kill` and `rm --purge`. **Gap:** the docs say only to make room | guarantees; reference | Judge: `trials`, in `full_of_output`: 20 s each. Also `full-disk-cannot-be-freed.sh`, `full-disks-take-site-down.sh` | **BROKEN** in 2 of 3 runs | held, 2 events |
| 84 | `full-server` | A full queue server can be emptied, and starts. **Gap:** design/server-kit says that it cannot start | guarantees | Judge: `trials`, in `full_of_messages` | **BROKEN** in 3 of 3 runs, and by cases | held, 2 events |
| 85 | `new-addresses` | Parts are found again when their machines come back at new addresses. **Gap:** design/network keeps a host name's first address | brief; P10 | Cases: `host-name-moves.sh` | **BROKEN** | not judged by the check |
| 86 | `no-crash` | No fault makes a part abort | guarantees | Judge: `recoveries` | held under load, 2,440 events; **BROKEN** by cases | held, 776 events |
| 87 | `control-plane` | No call, failover or restart waits for etcd or a coordinator. `node retire` and `accept-loss` never give up a quorum unasked | architecture; design/repair | Tests: `test_repair` | tests not run; **BROKEN** by cases | not judged by the check |
| 88 | `scale` | All of this holds for 40,000 processes and 2,000 servers, in a reconnect storm | brief; P10 | Not checked. Only the lab runs at scale. P3 broke there at `sixty` | not checked | not judged by the check |
| 89 | `stuck-listed` | `ps --stuck` lists a process that gets no further | watching | Judge: `health`, once a client has stood still for 9 s | **BROKEN** in 3 of 3 runs | held, 3 events |
| 90 | `status-true` | `status` does not then look as it does when all is well. **Gap:** the docs promise this only of parts, owners and full disks | runbook; design/site | Judge: `health`. Not the dashboard or the alerts | **BROKEN** in 3 of 3 runs, and by cases | held, 3 events |
| 91 | `accepted-loss` | `shard accept-loss` gives up the promises of that shard's processes, and no server's or other process's | guarantees; runbook | Cases: `accepted-loss-condemns-server.sh` | **BROKEN** | not judged by the check |

## Nothing that was confirmed is lost (continued)

| | ID | Promise | Source | Checked by | At `667514e` | Latest |
|--:|---|---|---|---|---|---|
| 92 | `damaged-log` | Damage to a node's newest log never passes for "never written". A sound copy is used, or the site refuses. **Gap:** zeros at the end look like an old disk, of which the docs allow only one | brief; guarantees; P1 | Judge: `small_sites`, in `zeroed_log_start`, `zeroed_log_end` | **BROKEN** in 2 of 2 runs, and by cases | held, 8 events |
| 93 | `foreign-disk` | Another site's disk, or a start on empty folders, erases nothing from sound disks and brings in no process. **Gap:** the docs list neither | brief; guarantees; P1 | Judge: `small_sites`, in `foreign_disk`, `disks_mounted_late` | **BROKEN** in 2 of 2 runs, and by cases | held, 8 events |
| 94 | `synced-files` | What `fsync` confirmed is in the file after a power cut, also in a copy of the server's folder or under another name | guarantees; runbook | Judge: `small_sites`, in `copied_after_power_cut` | **BROKEN** in 2 of 2 runs, and by cases | held, 3 events |
| 95 | `failed-writes` | No `fsync`, `close` or `sync` confirms a write that failed, so a draft that is renamed after one is whole. **Gap:** design/files tells the failure only once | guarantees; design/files; P9 | Judge: `small_sites`, in `full_under_saver` | **BROKEN** in 2 of 2 runs, and by cases | held, 4 events |
| 96 | `abandoned-waits` | No message is removed or kept for a child that died while it waited | guarantees; P5 | Judge: the client `foreman`, in `killed_waiter` | **BROKEN** in 2 of 2 runs, and by cases | held, 2 events |
| 97 | `interrupted-calls` | A handler that raises during a call loses neither its message nor its outcome | guarantees; programming; P5, P6 | Judge: the client `alarmed`, in `raising_handler` | **BROKEN** in 2 of 2 runs, and by cases | held, 3 events |
| 98 | `replaced-machine` | A replaced machine that wakes changes nothing, and stops nobody | guarantees; P1, P4 | Judge: `small_sites`, in `replaced_machine_wakes`. Only that it loses nothing | **BROKEN** in 2 of 2 runs, and by cases | held, 4 events |

## Answers are right (continued)

| | ID | Promise | Source | Checked by | At `667514e` | Latest |
|--:|---|---|---|---|---|---|
| 99 | `status-zero` | A command's status 0 is true: its effect is there and stays, and its output is whole. One that fails says what it did do | reference; runbook | Cases | **BROKEN** by cases | not judged by the check |
| 100 | `right-target` | A command reaches only the process, server or site that was meant, and all of them. A late copy of it does nothing | brief (at most once); reference; runbook | Cases | **BROKEN** by cases | not judged by the check |
| 101 | `names-as-text` | A name that a program chose forges no row, and sends no escape to a terminal. **Gap:** the docs do not speak of it | reference | Cases | **BROKEN** by cases | not judged by the check |
| 102 | `whole-streams` | An outside peer gets every byte that was accepted, or a reset. A cut stream never looks complete | guarantees; design/sockets | Cases | **BROKEN** by cases | not judged by the check |

## Work goes on, and trouble is told (continued)

| | ID | Promise | Source | Checked by | At `667514e` | Latest |
|--:|---|---|---|---|---|---|
| 103 | `keyless-callers` | A caller with no key cannot use up a part's memory or descriptors. **Gap:** the docs promise only that it gets no answer | architecture; design/network | Cases | **BROKEN** by cases | not judged by the check |
| 104 | `commands-end` | A command that cannot succeed fails and says why | brief (an explicit error); reference | Cases | **BROKEN** by cases | not judged by the check |
| 105 | `damage-confined` | Data of which no sound copy is left stops only the process that it belongs to. **Gap:** the docs assume a sound copy | guarantees; P9 | Cases | **BROKEN** by cases | not judged by the check |
| 106 | `procedures` | A documented procedure leaves the site running and as safe as it says, or is refused before it does harm | runbook; maintenance; design/repair | Cases | **BROKEN** by cases | not judged by the check |
| 107 | `space-returns` | The room of dead checkpoints and of removed files comes back | design/store; design/blobs; design/storage | Cases | **BROKEN** by cases | not judged by the check |

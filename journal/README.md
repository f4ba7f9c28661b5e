# The journal

One file for each key design decision: the problem, the options with their numbers, what failed, and why one was chosen.
[bugs/](bugs) has a note for each cause of a bug, and [runs/](runs) has the records of runs. An entry tells of the code as it was then.

## Processes and the emulated kernel

- [How a system call blocks, and what a mapping of an unpinned file is](blocking-system-calls.md)
- [Telling of host files that changed during an outage](changed-host-files.md)
- [Calls that the stub answers: clocks, output and `brk`](clock-reads.md)
- [Where a computing program's time goes](compute-speed.md)
- [`rdtsc` and other frequent calls without a trip to the node](counter-patches.md)
- [Using a reading of the host's clock again](clock-cache.md)
- [Pre-emption that a replay can repeat](preemption.md)
- [Older kernels, and CPUs with no `cpuid` faulting](lesser-hosts.md)
- [Resuming on a CPU with another register layout](register-layouts.md)
- [Which clocks count an outage](choice-of-clock.md)
- [Fewer trips to the node](dozing.md)
- [Whose pid, and when a job ends](identity-and-endings.md)
- [Trapping `cpuid` and `rdtsc` without paying at every switch](instruction-traps.md)
- [What `--memory` counts](memory-limit.md)
- [Changing the emulation under old logs](old-emulation.md)
- [Sockets to the outside](outside-sockets.md)
- [Published ports](published-ports.md)
- [Making a process repeatable: log its inputs, or checkpoint before each output](parallel-runs.md)
- [Memory that an image's processes share](shared-memory.md)
- [Standard input after its command has gone](standard-input.md)
- [Keeping a slow process off the node's loop](strands.md)
- [Splitting `Outside` by job](splitting-outside.md)
- [How a program is trapped](stub.md)
- [One release for every way of closing](releases.md)
- [What /tmp is](temporary-folders.md)
- [Keeping a killed process's private files](packing-after-a-kill.md)
- [Upgrading a program, and what to do when the new one fails](upgrading-programs.md)
- [Restarting a process that has failed](restarts.md)

## Checkpoints and resuming

- [The pause, and what checkpoints cost a busy program](copying-off-the-loop.md)
- [Writing fewer bytes](fewer-bytes.md)
- [Mapping, running and holding large files](large-files.md)
- [One copy of a large file for each node, read as it is used](lazy-files.md)
- [Letting idle processes sleep in place](sleep.md)
- [One line for a node's memory](one-line-for-memory.md)
- [Uploading libraries once, and reading them back as they are used](libraries.md)
- [No shared mapping misses a write in silence](shared-mappings.md)
- [The log's share of a resume, and of memory](log-resume.md)
- [How saved pages are kept](page-store.md)
- [Storing less of each page](patches.md)
- [Sending less: recipes, groups, and what a node's bytes are](recipes.md)
- [Shortcuts: tidying on one disk](shortcuts.md)
- [Who goes first: calls, small checkpoints, large ones](checkpoint-scheduling.md)
- [Why checkpoints were late at full size](late-checkpoints.md)
- [A fleet of real planners: what to redo, and what to write](real-planners.md)
- [How a process is laid out in its shard's log](process-log.md)
- [Working set first, or all at once](restore-on-demand.md)
- [A restart with less to do](restart-work.md)
- [A restart that waits for less, and floods nothing](quiet-restart.md)
- [Where a restart's time goes](restart-account.md)
- [Less to do until all are back](after-a-restart.md)
- [Why some restarts do not settle](bad-windows.md)
- [A budget for what a node must redo](redo-budget.md)
- [Replaying during the silence](rehearsals.md)
- [A planned move follows the log](following-moves.md)
- [A slow node offers its resumes to others](offers.md)
- [Starting a fleet without making every checkpoint late](starting-a-fleet.md)

## The store

- [A failed read is neither an end nor an absence](failed-reads.md)
- [The blob lane](blob-lane.md)
- [Changing a shard's members](changing-members.md)
- [One failure detector](failure-detector.md)
- [Outliving two racks](spares.md)
- [Leaving the owner's disk behind](leaving-the-owner-behind.md)
- [Slow and full disks: what is left open](disks-left-open.md)
- [Why latency did not settle after a rack's loss](settling.md)
- [The path of a commit](commit-path.md)
- [Cheaper rounds of the log](cheaper-rounds.md)
- [Rounds in common slots](slots.md)
- [Tuning a node's steady cost](steady-cost.md)
- [Disk space and erasure](disk-space.md)
- [What a commit costs](log-commit-cost.md)
- [The log's copies beyond a quorum: at once, or lazily](log-copies.md)
- [Replicas: four spread, five with two for the log, or four with fixed partners](log-replicas.md)
- [Slow disks and crowded hosts](overload.md)
- [The store's files](store-files.md)
- [The store's protocol: reports instead of requests](store-protocol.md)
- [Telling a torn last frame from a rotten one](torn-or-rotten.md)
- [Writing the log once](stale-sectors.md)

## Calls and the network

- [What a timeout, a dropped call and a lease mean in the wrappers](client-library.md)
- [The event loop and its links](event-loop.md)
- [False timeouts](false-timeouts.md)
- [Asking a pinned server before a timeout](asking-before-a-timeout.md)
- [Notices of renewals](notices-of-renewals.md)
- [Who knows how long a stalled server ran](testaments.md)
- [One clock of running time](running-time.md)
- [Links: TLS on a bare socket, with a key exchange](links.md)
- [A cheaper handshake](handshakes.md)
- [Long turns of a node's loop](long-turns.md)
- [Letting a node's events gather](napping.md)
- [One record for each call](one-record.md)
- [A blocking call in one trip](one-trip-calls.md)
- [Where a replicated call's time goes](call-path.md)
- [Calls go round a cut between two racks](relay.md)
- [Measuring silence in bytes](silence-in-bytes.md)
- [Transport to servers](transport.md)
- [Where calls wait behind a blocking dequeue](waiting-calls.md)

## Servers and their names

- [A ledger in PostgreSQL, and queues in Redis](external-databases.md)
- [A database with no checksums or no password](unsafe-databases.md)
- [Jobs whose taker fails](failed-jobs.md)
- [Fleets: revisions in a shard's log, and shards that converge by themselves](fleets.md)
- [Sending work in: keys on the queue server, and a stateless gateway](gateway.md)
- [Which release of a fleet is trusted](trust-in-releases.md)
- [Which clock ends a key's term](terms-of-keys.md)
- [How a revocation reaches every gateway](revoking-tokens.md)
- [Java, Go and Node.js](languages.md)
- [Priorities on full hosts](priorities-on-full-hosts.md)
- [The jobs' share of a turn, and pauses for the log](share-of-a-turn.md)
- [A core for the loop on a full host](real-time-loops.md)
- [Order after a take that gave up](order-after-a-given-up-take.md)
- [A very fresh copy of a server's disk](fresh-copies.md)
- [What a server writes for each commit](kit-commit-cost.md)
- [Two name replicas for each client](name-replicas.md)
- [The name service in a restart of the whole site](names-storm.md)
- [Taking SQLite off a server's usual call](redo-log.md)
- [Whose data is it?](two-sites.md)
- [Giving each server's volume a shard](volume-shards.md)
- [What a replicated volume logs, and how its copies are kept](copies.md)
- [Flushing in the background](background-flush.md)
- [PostgreSQL connections that survive](postgres-sessions.md)
- [The proxy reruns only what it knows to be safe](safe-reruns.md)
- [Making replicated servers the default](replicated-by-default.md)
- [Running a replicated server on its shard's owner](failover.md)
- [One process for a node's servers, and one link to it](server-host.md)
- [Copies that flush together, and servers that start last](copies-in-step.md)
- [Making a replicated server's side of a call cheaper](cheaper-servers.md)
- [Moving a volume shard without stopping its servers first](moving-servers.md)
- [Why some servers were late after a restart](late-servers.md)
- [Fewer disk requests and packets for a call](cheaper-calls.md)

## Files, mounts and locks

- [Letting a burst of writes return early](early-writes.md)
- [SQLite on a mount: WAL mode, and fewer calls](sqlite-on-mounts.md)
- [Storage that no other program shares](owned-storage.md)
- [How file calls block, and how many calls a path costs](file-calls.md)
- [File locks as leases](file-locks.md)
- [A lock's waiters take turns](waiting-for-locks.md)
- [A file lock has no term, and its loss ends the process](locks-have-no-term.md)
- [A lock's holder is checked by what it has seen](holders-read-sets.md)
- [A server that makes a holder's change holds its lock meanwhile](lending-locks.md)
- [Joining small writes on mounts](joining-writes.md)
- [An open thing is its object](open-objects.md)
- [Batches in the storage server](storage-batches.md)
- [A storage server beside other programs](storage-beside-other-programs.md)
- [Exactly once on plain files](storage-intents.md)
- [The storage server's path](storage-path.md)
- [Proving who made a change of names](storage-proof-of-changes.md)
- [Telling the host's equal change by the time of the server's death](time-of-death.md)
- [A pinned server gives an error where its start is in doubt](errors-in-doubt.md)
- [A redo that reads no clock](storage-redo.md)
- [The storage server syncs a file before it answers](storage-sync-before-answer.md)
- [A write on a mount returns its own outcome](write-outcomes.md)

## Running a site

- [Admitting processes by memory](memory-admission.md)
- [Who waits for a core](weights.md)
- [A site on one large machine](one-machine.md)
- [Balance by memory and load, and what a move costs](balance.md)
- [Placement by load, speed and room](placement.md)
- [Shedding on a site that is nearly full](shedding.md)
- [One measure of load: how long work waits](load.md)
- [Processes that wait for their turn, and the pause of their move](starved-processes.md)
- [Replacing lost members of etcd](etcd-reserve.md)
- [One judgement of health](health.md)
- [Packages, manuals and tested docs](installing.md)
- [Draining, rotating the key, and replacing the binary](maintenance.md)
- [Backing up a running site](backups.md)
- [Telling a hot copy from its original](hot-copies.md)
- [Finding out old disks](old-disks.md)
- [Renewing a lease while its server stalls](renewals-in-a-stall.md)
- [Rights](rights.md)
- [Metrics and the dashboard](monitoring.md)
- [Monitoring that sees the work](seeing-the-work.md)
- [No code for running parts of an older release](no-mixed-releases.md)
- [Nodes that flap or crawl](quarantine.md)
- [One ID for a site](site-id.md)
- [Starting an etcd member whose folder is empty](starting-etcd.md)
- [When etcd's members give up their data](etcd-without-a-quorum.md)
- [Noticing a snapshot of a site's only node](witness-of-a-lone-node.md)
- [A stolen key must not lead to its successor](stolen-keys.md)
- [A watchdog, and last words, for every part](watchdog.md)
- [Waits that remain, and why](remaining-waits.md)
- [Saying what is stuck, and keeping events](watching.md)

## Testing, and the example

- [Checking the promises from outside](checker.md)
- [Judging and timing a move to a follower](pauses-of-moves.md)
- [Making the lab say where the time went, and keep what went wrong](the-labs-tables.md)
- [One outside check, with two loads](one-outside-check.md)
- [A thousand nodes, in simulated time](headroom.md)
- [True faults on one host](lab-faults.md)
- [What the Spin models found](models.md)
- [The planner's search](planner-search.md)
- [Do the fault tests notice anything?](proving-the-tests.md)
- [Seven limits that became assumptions](stated-limits.md)
- [The losses and wrong answers that remain](remaining-losses.md)
- [One simulation of the whole commit path](joined-simulation.md)
- [Counting at the devices, and a budget that the tests hold](true-counters.md)
- [Five cheap changes to a node's cost](cheap-changes.md)
- [A quicker run of the tests](quicker-tests.md)
- [Tests that cannot collide](tests-apart.md)
- [Making the checks strict again](strict-checks.md)
- [Running the lab on many hosts](separate-hosts.md)
- [Slow machines in the lab](slow-machines.md)

## Runs

- [The three scenarios at full size](runs/limits-at-full-size.md)
- [Memory under an hour of faults](runs/memory-under-faults.md)
- [Cutting the restart's tail](runs/the-restarts-tail.md)
- [What the fixes after 0.4.0 cost](runs/fixes-after-0.4.0.md)
- [Where the time goes in a restart of 0.4.0](runs/where-the-time-goes-0.4.0.md)
- [The targets of 0.4.0, and what was measured](runs/targets-of-0.4.0.md)
- [The full site, with cheaper nodes](runs/three-hundred-nodes.md)
- [What cheaper nodes and quieter restarts gain](runs/cheaper-nodes.md)
- [What the fixes after 0.3.1 cost](runs/known-issues-after-0.3.1.md)
- [Bugs that the audit found](runs/audit.md)
- [The baseline](runs/baseline.md)
- [Random faults on an overloaded host](runs/random-faults-under-load.md)
- [What the second set of fixes after 0.3.0 costs](runs/second-fixes-after-0.3.0.md)
- [The main job at `box`, on the way to 0.3.0](runs/box-0.3.0.md)
- [Runs of the fault cases](runs/cases.md)
- [Runs of the outside check](runs/check.md)
- [What the fixes of 0.3.0 cost](runs/costs-of-0.3.0.md)
- [Growing the site on separate hosts](runs/growing-the-site.md)
- [Faults on real processes, and on separate machines](runs/lab.md)
- [The lab's first runs with replicated servers](runs/replicated-lab.md)
- [Replicated servers on separate hosts](runs/separate-hosts-0.3.0.md)
- [Random faults before release 0.3.0](runs/random-faults-0.3.0.md)
- [The independent check of release 0.3.0](runs/release-0.3.0.md)
- [Runs of single parts](runs/single-parts.md)
- [Benchmarks from before release 0.3.0](runs/early-benchmarks.md)
- [At full size](runs/full-size.md)
- [Verdicts for crowded and uneven machines](runs/crowded-and-uneven.md)
- [Costs and the time to resume, by the size of the site](runs/sizing.md)
- [The checks on replicated servers](runs/checks-on-replicated-servers.md)

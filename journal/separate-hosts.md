# Running the lab on many hosts

**Problem.** The full site is 600 cores, so each idle minute costs ten core-hours. The first `join`
([runs/lab.md](runs/lab.md)) had fixed times for every stage, which came to 140 s of each run besides
the scenario. It gave no time to resume, CPU or memory, took the clocks' error on trust, and needed
every record copied to one place by hand. One host that came back late spoiled a run.

## Choices

**Meeting at stages.** A judge that no fault touches hears which stage each host has reached, and says
when it begins. Hosts still work out the script themselves, so none obeys the network. At 60 nodes the
start takes 14 to 23 s, nearly all of it the processes' first checkpoints, and draining and collecting
take 6 to 10 s. A director that drives remote machines through the `Rig` interface would have shared more
code, but it is a root shell on every host.

**Records leave as they are made.** Traces stream to the judge, so a real cut can follow the strike
by 0.4 to 0.8 s, where it took 3 to 5. Each host reads its own servers' folders into files of what the
checker needs. Most of a folder is SQLite's log, which the judge has no use for.

**One shift for each host's clock, not a curve.** Following the drift would cut the stated error.
But a call's latency is the recorder's time less the process's own clock, and a bent clock would put
the drift into every latency. With one shift the error was 3.0 to 5.8 ms in runs of up to 160 s, and 8.3 ms in one of 310 s.
The first estimate understated a step of the clock by a round trip, which its test found.

**The leaders come to the victims.** Victims are drawn before the site starts, so that the operator
knows which hosts to cut. So etcd's lead is handed over, and the second coordinator starts late.

**The checker stayed in one piece.** We expected to have to split it by process and server. A made-up
record of 30.7 million calls, 40,000 processes and 2,000 servers (10.5 GiB, cached) took 25 s on 8 cores,
and 19.3 GiB, of which 8.7 is the mapped trace. It had no crash in it. Defects 5, 6 and 13 of
`tests/defects` were each caught through four hosts in network namespaces.

On 30 hosts, a step took effect within 4 ms of its time. [growing-the-site.md](runs/growing-the-site.md) has the runs.

## What broke in the lab

- **A lab disk would not unmount.** A killed node's io_uring holds its file a moment longer.
- **A rack loss of 0.7 s read as 29 s.** When a process later moved home, the end of its old life was noticed
  after the new one had sent its probes, and those counted for the loss.
- **An unmounted image's power cut** would have shut down the file system under it. Seen on reading, not in a run.

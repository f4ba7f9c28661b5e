# Restarts on too few cores

These are an outside tester's storms, which are now in `workloads/overload.toml`. The command is
`taskset -c CORES perdure-lab run workloads/overload.toml --scale SCALE --scenario SCENARIO --seed SEED`, with the disks in memory.
Each row ran once, on the code of 60dcb29e. Other work shared the cores, at load averages of 160 to 290. **Every promise held in all nine**, though some cases of P11 never arose.

| Nodes | Cores | Scenario, seed | Servers | First start, s | False timeouts | Failovers |
|--:|--:|---|---|--:|--:|--:|
| 30 | 6 | `storm-twice`, 1 | replicated | 7 | 0 | 0 |
| 30 | 3 | `storm-ragged`, 3 | replicated | 12 | 0 | 63 |
| 30 | 2 | `storm-ragged`, 10 | pinned | 22 | 75 | 88 |
| 40 | 3 | `storm-twice`, 4 | pinned | 10 | 0 | 4 |
| 40 | 3 | `storm-ragged`, 5 | replicated | 15 | 0 | 61 |
| 60 | 4 | `storm-ragged`, 6 | replicated | 20 | 0 | 59 |
| 60 | 4 | `storm-twice`, 7 | pinned | 14 | 0 | 0 |
| 60 | 4 | `storm-twice`, 8 | replicated | 18 | 58 | 3 |
| 60 | 4 | `storm-twice`, 2 | replicated | 21 | 108 | 4 |

The false timeouts of seeds 10 and 2 all came within 5 s of their server's launch. In seed 2 those servers had been stopped on purpose, and the starved command that starts one took that long.
Seed 8 had the same picture in two earlier runs. The lab takes a server for up from the launch of that command.

## On the way

| Code | Seed | Result | Cause |
|---|--:|---|---|
| d1cebd23 | 4 | P12 broke 7 times | [Nodes starved a pinned server](../bugs/nodes-starved-a-pinned-server.md) |
| d1cebd23 | 8 | P12 broke twice | [The lab's record](../bugs/lab-took-a-late-server-for-stopped.md) |
| d1cebd23 | 8 | The first start took 51 s | [Each server asked every shard](../bugs/new-servers-asked-every-shard.md) |
| e3a3c1c7 | 7 | P12 broke 10 times | Two pinned servers registered 9 s after their launch. They now get their weight as they are launched |

Thirty nodes with 100 replicated servers, which used not to start on two cores, took 23 s at e3a3c1c7, and passed `storm-twice` with seed 11.

## Other runs

Seeds 6 and 7 held again at 430af622, with no false timeout, at loads of over 300.

`dark-rack` at `tiny` passed with the seeds 101 to 103, both replicated and pinned, at 430af622. [Its one old failure](replicated-lab.md) is still not explained.
`slow-disk` and `stalled-disk` at `tiny` passed with seed 28152 at e3a3c1c7, with no false timeout and no `ENOLCK`.

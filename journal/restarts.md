# Restarting a process that has failed

**The problem.** A worker that died of a bad job, or of `ESTALE` after a rebind, stayed dead until somebody repeated its `run --replace`, with the program, options and input still at hand.

| Question | Options | Chosen |
|---|---|---|
| Who restarts it? | A command that waits, as a shell loop would; or the shard's owner | The owner. The next step follows from the log alone, so a crash neither loses a restart nor adds one |
| Is it the same process? | The same ID, with its counters reset; or a new one | A new one, since servers' completion records are by ID. It keeps the *origin*, as an upgrade does, so `wait`, `logs -f` and `kill` follow it with no change. Taken jobs are set aside by the old one's ordinary farewell |
| What is it during the back-off? | `exited`, `resuming`, a new state, or `paused` | `paused`, with a timer. `exited` would end `wait`. `resuming` counts as a recovery, which holds up drains and balancing. And `resume` and `pause` already mean the right things |
| Where does its program come from? | Uploaded again; or kept | Kept, until `rm`. An ended process used to let go of its files at once. That still holds for over 16 MiB after a success without `--restart`, or each one-off run would leave its bundle or its input behind |

**A wrong guess.** The count of failures begins again after a minute's running time. That clock starts at 1,000 s, so at first every run looked long, and the limit was never reached. The limit's test caught it.

**Signals.** A command asks again if its signal ends the process before the reply. That repeat met the next process: `kill --signal USR1` said that it had failed, and a later repeat would have been delivered twice. So a restart passes the signals' nonces on, as an upgrade does. And a program that fails at once is nearly always paused, so SIGTERM and Ctrl-C were refused. They now end it.

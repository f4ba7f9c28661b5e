# What the fixes after 0.3.1 cost

`site-restart` at `box`, on 32 cores with disks in memory. Release 0.3.1 (`c9e7635e`) and `35622404` ran in turn, both under the later commit's lab, so [the counters](../true-counters.md) are the same.
The checker passed all six runs, and no call timed out falsely. In the third round the machine's cores waited for their host for some 320 s, against 5 to 27 s in the others.

| Seeds 71400; 71401; 71402 | 0.3.1 | `35622404` | Target |
|---|--:|--:|--:|
| Back, s | 1.82; 1.66; 5.12 | 1.87; 1.72; 2.24 | |
| Time to resume, s | 3.03; 1.66; never | 26.2; never; never | 1.3 |
| p99 after, ms | 30; 26; 1,192 | 36; 37; 112 | |
| p50, ms | 15.5; 9.1; 18.7 | 10.3; 8.7; 21.4 | 4 |
| p99, ms | 79; 29; 81 | 32; 27; 77 | 15 |
| CPU for a call, µs | 1,304; 1,302; 1,312 | 1,311; 1,314; 1,355 | 0.7 of 0.3.1's |
| A node writes, MB/s | 46.5; 50.1; 48.6 | 49.1; 49.4; 47.8 | 30 |
| A node sends, MB/s | 19.6; 20.4; 20.6 | 20.3; 20.4; 20.3 | 16 |
| Added memory for a process, KiB | 993; 769; 822 | 787; 773; 809 | 700 |

The steady figures hardly differ, and every target is missed. **The later commit settled worse after the restart in both calm rounds.** Whether that is noise or a regression was not found out.
It still had [the 24 spare log files](../cheap-changes.md) that were then taken out.

In its calmest run a write spent 4.3 ms at its node and 5.4 ms after that. A server's batch took 0.08 ms, and a held answer waited 4.2 ms. A read took 1.6 ms.

One `rack-gone` at `small`, on seed 71402 and the same machine, passed the checker. It resumed in 0.59 s, with full service in 0.60 s.

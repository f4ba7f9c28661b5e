# The checks on replicated servers

An audit found that several checks had not followed the change of default to replicated servers. These runs followed the mends.
Each was run once, with disks in memory, on 32 cores at a load of 50 to 500.

## The planted defects

The product was `3a73840a`, and the lab that of `a4112d3f`. Every scenario passed without a defect.

| Defect | Must name | Named, replicated | Named, pinned |
|---|---|---|---|
| 1. Acknowledge before syncing | P1 | P1, P4, P11 | P1, P4, P11 |
| 2. An old page | P2 | P2, P5, P9, P10, P13 | P2, P5, P9, P10, P11, P13 |
| 3. An old checkpoint | P3 | P1, P3, P4, P9, P10, P11 | P1, P3, P4, P5, P9, P10, P11 |
| 4. Fresh random bytes | P4 | P1, P4, P9, P10, P11 | P1, P4, P9, P10, P11 |
| 5. A cut-off process writes | P4 | **nothing**; then P1, P4, P6, P9, P11 | P1, P4, P9, P10, P11 |
| 6. Records only in memory | P5 | P5, P6, P11 | P5, P6, P11 |
| 7. New IDs | P5 or P11 | P5, P6, P11 | P5, P6, P11 |
| 8. A read is redone | P6 | **P9, P10**; then P1, P4, P6, P9, P10, P11 | the same |
| 9. Old handles | P7 | P5, P6, P7, P8, P11 | P5, P7, P11 |
| 10. Reverse order | P8 | P8, P11 | P8, P9, P10, P11 |
| 11. Forgotten calls | P9 or P10 | P9, P10 | P9, P10 |
| 12. The outage is charged | P12 | P12 | P12 |
| 13. A lease from the checkpoint | P13 | **P5, P11**; then P5, P9, P10, P11, P13 | P5, P11, P13 |

Three defects missed at first. Each was caught by the same checker once its scenario or patch was changed. Those runs were started by hand.

- **5.** Behind a whole cut, a process reaches only replicated servers that cannot commit. A cut among three racks did not strike either, probably because the fourth
  still got the log. A rack that loses half its packets did.
- **8.** The patch dropped only one batch of the log, so the nodes aborted on an invariant. It now drops all.
- **13.** With three of four racks off, no replicated ledger runs, so no term runs out. Three machines of eight are now cut. That gave only 6 reports of P13, so another seed may give none.

## The narrower excuses

| Run | Result |
|---|---|
| `late-machines` at `ten`, seed 1 | Passed, with 5,938 timeouts and no false one. The sampled members of every shard stayed the same, so the new rule judged them all |
| `names-away` at `tiny`, seed 1, once a failover needed no names | Passed, with 872 timeouts and no false one |
| `rebind`, first run | P7 broke 48 times, P13 14 and P8 once. The lab had copied a stopped server's folder, which lacked its last rows. The final data had them all, stamped before the stop. The lab now uses `server back-up`, and passed |
| The outside check on `3a73840a`, seed 4101, 14 kinds | 40 promises held and none broke, in 67,610 calls. `timeouts-true` had 1,958 events, and `timeouts-fire` 3 |
| The same, seed 4102, 18 kinds | 36 held and none broke, in 88,425 calls. `timeouts-true` had 1,898 events |

Two earlier starts of the outside check had an incomplete installation, and made no call.

## What is still blind

- Most false timeouts fail a run only if its scenario forbids them, and none in CI does.
- The outside check's lost quorum lasts 11 s, and a timeout may come 30 s late. So it judges only that the server is silent, and that `status` tells.
- The node still says which lives are rehearsals. Only those that repeat known steps are left out.
- `pytest tests/check` has only pinned servers. A replicated twin passed 7 runs of 7, which was too few to add it.

# Nodes that had just started kept a server's signals from callers that needed them

**How it showed.** A replicated server returned from an outage of over 30 s, and no names replica admitted it. If the nodes that it told had just restarted, calls from older nodes timed out for up to 15 s.
For the same reason, a slow start after such an outage gave false timeouts until its owner first spoke, which was after 10 s. No release had either fault, but 0.3.1's owners waited for 5 s.

**Found by.** Reasoning about [the quieter restart](../quiet-restart.md), and then the simulator.

**Cause.** A node took its own age for that of all callers. None of its own had used up its 30 s, so it passed on no sign of life.

**Fix.** The node that may need the signals says so. Once it has run for 15 s, and no replica has listed all replicated servers as running for 5 s, it signals `MISSED` each second.
It stays silent while another node with a higher nonce does that. Whoever hears it passes on signs of life however young it is, beginning with those that it has just held back, and an owner then speaks of a start after a second.

**Test.** `NodesThatHaveJustStartedPassOnSignalsForCallersWhoseWaitIsUsedUp` and `AfterALongOutageThatIsSaidAtOnce`. Without the fix, 22 of the first's 24 seeds had 66 false timeouts each. With it, none of 400 had any.
If the held-back signals were not sent, one of the 24 still had one. `ARestartOfTheSiteSignalsNothing` still holds.

**Cost.** One signal a second for the whole site, while a replicated server or the name service is away. A restart that is over within 15 s has none. Each node looks through its table once a second.

**Not chosen.** A server could try more nodes until an old one answers, but in a slow restart each server would then dial every node. Passing on each server's first signal is a flood in any restart that takes over a second.

# Two lab reports from the work on 0.3.0 have no proven cause

**How it showed.** One `dark-rack` run [broke P3, P7 and P11](../runs/replicated-lab.md), and one restart of 300 overloaded nodes [broke P1, P4 and P11](../runs/separate-hosts-0.3.0.md).

**What was tried.** The journal has no trace of either run, so both scenarios were repeated.

| Report | Since then |
|---|---|
| `dark-rack` | It passed [replicated and pinned](../runs/replicated-lab.md), with [three more seeds in both modes](../runs/storms.md), and at [two fifths of the full site](../runs/full-size.md) |
| 300 nodes | [A fault in the checker](unfinished-replay-taken-for-loss.md) gives such reports, and fits the violations that were kept. With that fixed, the same seed held P1, P4 and P11. [Runs at full size](../runs/three-hundred-nodes.md) lost and repeated nothing |

**Outcome.** Neither has been reproduced, and no defect of the product is known to be behind them. Passing runs do not prove that there was none, so they stay among the known issues.

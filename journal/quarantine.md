# Nodes that flap or crawl

## Problem

One node's link was down for 12 s in each 16, on a site of ten. Under release 0.2.0 that node was never replaced, and a node that had
rebooted once never got its processes back. A node that was cut off for good did less harm. There were two causes in the steward. It forgot an
absence at the first answer, so the repair timer never ran out. And it took every coming and going for a disturbance, so the site was never calm.

On real hosts, two or three slow ones also had most of the slow calls, and kept their processes.

## Options

Only the last was built. The others fell to the cases beside them, on paper.

| Option | What defeats it |
|---|---|
| Add absences up, and nothing more | The site is still never calm. An emptied node is also the first choice for every new replica |
| One decaying score of absence, lag and late commits, against a fixed limit. This was the first design | A busy host or a few restarts of the site push every node past the limit, and the cap then picks at random. A refill after a wipe is all lag. A late commit does not say whose fault it is, and is capped at 10 ms. An operator cannot tell from a score what to mend |
| Only quarantined nodes are ignored for calm | One flapping node more than the cap stops all balancing again |
| **Counts and delays that are compared between nodes, and two grades** | Chosen |

An *unsteady* node no longer disturbs the calm, and its absences add up. That has no cap, since it takes away nothing that works.
*Quarantine* also takes a node's processes, so it is capped and stored. [Repair](../docs/design/placement.md#quarantine) has the rules.

The store already knew how to keep shards off a drained node, so a quarantined one is drained as far as the store can tell. Its replicas leave by
ordinary changes of members, which end only once the newcomer has caught up. So no rule of the log changed, and no model.

## What attacking the design added

- **The coordinator may be on the flapping machine.** With drop-outs shorter than its lease it stays elected, but it lost its memory at each failed
  renewal, and saw every other node come and go. It now keeps its memory for three terms, and ignores a survey that hears from only one rack.
- **A survey misses a drop-out of under a second,** which still costs the node its shards. A shard that is lost unasked counts too.
- **Nodes on one busy host differ.** The one with most work waits longest for a core. So a late loop is compared only with other hosts.
- **Idle nodes make no writes,** and would make any writer look slow. Only nodes that wrote are compared.
- **The list shares its version with that of drained nodes.** A coordinator that raised it on a rolled-back etcd could outbid an operator's later list, so it
  changes the list only while most nodes answer.

The limits of 25 ms, 100 ms and 8 times were chosen, not fitted to real hosts. A host that loses a quarter of its time is probably not caught.

## Checks

`tests/store/quarantine_test.cc` runs the production coordinator with its default timers. Each of these defects was planted alone:

| Defect | Tests that failed |
|---|--:|
| An unsteady node's return disturbs the site | 2 |
| Sick members are not replaced | 5 |
| A sick member is dropped though there is no newcomer | 4 |
| Counts are not compared with the median | 2 |
| Drained nodes are judged | 1 |
| There is no cap | 1 |
| A burst of restarts counts as flapping | 1 |
| The coordinator forgets at a failed renewal | 1 |
| A coordinator that is cut off blames the nodes | 1 |
| The list is not written back to a wiped etcd | 1 |

Seeds 1 to 2,000 of the store's random faults pass, with a patience of 0.3 to 1.5 s. They reached 805 quarantines, all for crawling.

On a site in network namespaces, on a busy machine, the flapping node above was emptied and the rebooted one refilled within the 120 s allowed.
A node that was stopped for 180 ms in each 200 was quarantined after 63 s. That is one run of each.

**A second reading** found no way to lose a copy: a sick member leaves only by a change that adds a sound one. A busy site of six nodes, with a patience of 10 s, quarantined none through three rolling restarts and six crashes of the whole site.

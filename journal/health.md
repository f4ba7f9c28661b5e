# One judgement of health

0.1.0 had four. `status` looked at folders and stores, `ps --stuck` at single waits, the dashboard's JavaScript at the
name service's hints, and the alert rules at each part's gauges. Each missed something else: a frozen server keeps its link to the
name service, nobody asked etcd's members, and nothing read the owners' list of lagging replicas.

| Option | Outcome |
|---|---|
| Mend each of the four | They would drift apart again. Not built |
| The elected coordinator judges all the time, and commands ask it | No verdict without etcd, which is when it is wanted. It would also dial 2,000 servers during every restart. Not built |
| **Whoever wants a verdict asks every part, and runs one pure function** | Chosen. A coordinator does so only when Prometheus scrapes it |

The price is a link to every part for each `status`, where it had one only to those on other hosts. That has not been timed on
the full site.

Slow progress is not "stuck": a process whose checkpoints are late still runs, so it is not listed. `ps --stuck` prints the site's problems
instead, and says "Nothing is stuck" only if there is none.

A drain showed as a loss when the node was stopped within one poll of its last hand-over, while its last answer still claimed the shards.
Owners now say whether they inherited a shard.

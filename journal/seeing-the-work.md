# Monitoring that sees the work

A trial as a new user found the site "healthy" while every worker crashed and 20,050 jobs waited, and while PostgreSQL was down. Nothing gave a queue's
length to Prometheus or a viewer, and a worker that spun or hung could not be found among 2,000. The design had to suit 600 queue servers with 200 queues each,
and add next to nothing to a call. It landed as `b4488a44`. Only the chosen options were built, so the others have no measurements.

## Where a queue's figures come from

| Option | For | Against |
|---|---|---|
| A call, as `queue length` makes | No steady cost | A viewer may not call servers, and nor can Prometheus. A hung server would show nothing |
| A scrape asks for a batch, which reads them | No steady cost | 200 queries and a batch on each of 600 servers, every second while a dashboard is open. A hung server shows nothing |
| **A copy in memory, updated at each commit** | A scrape touches no database | A little work for each changed queue |

The copy is read back from the store before a commit, and published after it. So an undone operation or batch needs no code of its own.

It takes 1.2% of a replicated queue server's CPU samples (94 of about 7,800), with eight workers that enqueue, take and acknowledge on 200 queues. That counts only its own two
functions, and not the store's look-ups. Nodes do no new work for a call. `top` shows the weights that they already keep for admission.

## Where the times are stored

| Option | Verdict |
|---|---|
| A mark of (ID, time) each second, thinned with age | No bytes for each message, but two statements a second, which is more at low rates, and only rough ages |
| A column beside the body | SQLite would walk a large body's pages to reach it |
| **A column in `waiting` and `taken`, and the first message's time in the queue's row** | Exact. A start reads only the table of queues |

That adds two numbers to the statements of an enqueue, one to a dequeue's, and three to a take's. Redis gets one more field for each message.
A pop that empties the 16 messages read ahead now reads the next 16 at once, where the next pop used to.

The first version made a Redis server read every queue's IDs at its start. Two fault tests caught that: a hash that was evicted later was no longer noticed by a count. It now takes each
hash's length, and leaves the IDs until they are needed.

## How many series

Four series for each of 120,000 queues would be 480,000. The 20 worst of each server would be bounded at any instant, but on a healthy server they change at every scrape, and
Prometheus pays for each series that it has seen. So a server with over 20 queues names only those with a job older than 30 s. That still gives the alerts their queue's name.
`?queues=PATTERN` serves an autoscaler.

A backlog is no problem of `status`, since a night's batch may rightly wait for hours. It is a line there, and two alerts with limits that the operator sets.

## Differences between files

Comparing the files' hashes would always find a difference, since `dir` and a viewer's URLs differ. So each part reports a hash of what must agree, in three pieces that the message can name.
It reads the file only if that has changed since the process began. A replicated server reports none, so 2,000 of them do not each parse it after an edit.

Reporting a missing node was not enough, because its shards still looked ownerless. The examiner now asks the nodes that a coordinator adds. Plain `ps` does not.

## At size

One host at a load of 230, three nodes, 600 replicated queue servers, 930 processes, and about 73,000 queues, nearly all with a job. Each command ran three times.

| Command | Its own CPU | Wall time |
|---|---|---|
| `status`, 12 lines | 0.38 to 0.40 s | 0.8 to 1.5 s |
| `status` with only 330 queues, at a load of 90 | 0.36 to 0.38 s | 0.4 to 0.6 s |
| `queue ls`, every queue | 0.48 to 0.51 s | 1.1 to 1.7 s |
| `top --sort job-age`, with 3,600 taken jobs | 0.27 to 0.33 s | 0.7 to 1.2 s |
| `logs --tail 5`, of 900 processes | 0.05 s | 0.3 to 2.7 s |

The dashboard sorted 80,000 queues for a page in 19 ms. A server with a backlog in all 200 queues had 85 series for them. It has not been run with 300 nodes or 40,000 processes.

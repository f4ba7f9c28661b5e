# Waits that remain, and why

Each of these delays a program or a job. None loses data or gives a wrong answer.

## Buffered writes hold up other threads' output

`burst-holds-up-all-threads`. Once a write has returned early, any thread may have learnt of that through memory. If its output left first, a reader could act on a file that lacks those bytes.
So the only fix is not to buffer while another thread might speak. These were weighed, and none was built:

| Buffer only if | What it costs |
|---|---|
| The process has one thread | Every Java and Go program, NumPy with its idle pool, and each command of a shell script would wait for a sync at every write, where a burst takes one for up to 512 KiB |
| All other threads wait for this one, with no timeout | Exact, and it spares pools and shells. Java and Go always have a thread on a timer |
| No other thread has had any output | A guess, which the log would have to keep for good. The first output of a thread still waits |

That would slow those programs' writes at all times, to spare their output a delay in an outage that [the guarantees](../docs/guarantees.md#what-else-waits-for-a-server) state. The one lasting harm was a lost lease, and [that is fixed](bugs/renewal-waited-for-a-burst.md).

For the same reason a buffered write that fails at a rebind still ends its process. It has returned, so nobody is left to take the error.

## A system call on a missing page holds up all threads

`missing-page-holds-up-all-threads`. The emulated kernel reads a program's memory in the middle of a call, where it cannot turn to another thread. To fetch pages beforehand, it would have to know each call's addresses, and to log whether each page was there, since a replay must switch threads at the same steps.
That was not built. Such a process [no longer affects its neighbours](bugs/page-wait-stopped-the-neighbours.md).

## A dead child's job stays taken beside shared memory

`shared-memory-strands-a-dead-childs-job`. The child may have passed the job on through that memory, and the parent may be doing it, so to deliver it again could do it twice.

| Option | Why not |
|---|---|
| Return the job if no shared page was ever touched | It passes the script, but real pools keep their semaphores there |
| Set the job aside at the child's death | It would then need an operator. Today it returns by itself when a parent that has changed nothing ends, and is set aside when the program takes again |

## Programs start slowly on a full host

Python took 14 to 37 s to start at a load of about 390. To trace that, a node of one site was bound to two cores, beside 24 busy loops. Its program imported seven modules. The host had other load too, so these times are rough.

| The loops | Release | First start | Second and third | The same program outside Perdure |
|---|---|---|---|---|
| None | 0.4.0 | 0.52 s | 0.16, 0.13 s | 0.06 s |
| Each in a session of its own | 0.4.0 | 9.4 s | 4.6, 4.1 s | 2.0 s |
| | 0.5.0 | 8.0 s | 2.2, 2.0 s | 2.0 s |
| Run by the node | 0.4.0 | 8.1 s | 4.6, 3.2 s | |
| | 0.5.0, three runs | 5.9 to 6.9 s | 1.1 to 3.9 s | |
| | The same, with the threads for host files at nice -15, two runs | 5.3, 6.4 s | 2.3 to 3.0 s | |

So a start takes about as many times longer as there are threads for each core, in Perdure as outside it. A node's first start of a program costs two to four times a later one at any load, probably since it pins and stores the files.
A higher priority for those threads gained nothing, and was not kept. Release 0.3.1 was not compared.

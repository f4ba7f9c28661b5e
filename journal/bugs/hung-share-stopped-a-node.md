# One program's hung share stopped its node's other programs

**How it showed.** Four threads of one program called `stat` on a network share whose server had gone. Every other program of that node then stood still at its next use of a host file, and `logs` and `run` hung.
Killing the program did not help, and the node counted as healthy.

**Found by.** A tester of release 0.4.0.

**Cause.** Queries of host files shared four threads with uploads and reads of output. Linux cannot interrupt a call on a hard mount, so each kept its thread.

**Fix.** Host queries have their own worker, `io::ElasticWorker`. Once half of its threads have used no CPU time for 100 ms while other jobs wait, it leaves them and starts a new pool, twice as large as the number that blocked.
A process has at most 16 queries on threads at once, and a node at most 2,048 such threads. Three more places had the same fault:

- The comparison of loaded files after a resume ran one job at a time. The next now begins after 3 s.
- The loop itself closed a locked host file, which a share may block.
- A stopping node waited for the blocked threads.

**Test.** `Elastic.*`, and `hung-share-stops-other-programs`.

**Cost.** Other programs wait about 0.2 s each time that a pool is lost. An unlock of a host file takes a trip to a thread.

**Failed attempts.** None was built. A thread for each query would let a hundred starting programs copy one large file at once. Counting a job as blocked by its age alone would do the same on a busy node.

**What stays.** A killed program's blocked threads stay until the share returns. So a program that is restarted hundreds of times against one hung share can reach the node's limit.

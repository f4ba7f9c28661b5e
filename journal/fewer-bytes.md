# Writing fewer bytes

**Problem.** Under the reference load a node wrote 29 MB/s of blobs, and held 17 MiB for each process. Four compressed
copies of the planners' own dirty pages are 14 MB/s, and of their heaps 11 MiB. The aims were 25 MB/s with the log, and 13.5 MiB.
A restore must still read few bytes, since the time to resume comes first.

Unless it says otherwise, a figure here is one run of five nodes with 665 processes, on seven cores of a busy virtual
machine, with disks in memory. Bytes are from `/proc/PID/task/*/io`.

## Where the bytes went

A checkpoint stored 130 pages. Of those, 54 were the heap's dirty pages, and 50 were stored again. **We had overlooked the
other 24:** the stack, and the buffers of calls. About 15 of them are written for every checkpoint, so each blob was a fifth dead after 5 s, and
used up the waste that was allowed. So the floor is 17 MB/s and not 14.

The space was 11 MiB of first checkpoints, a quarter of it dead once the working set had moved out, 4.4 of hot blobs, and 1.5 of holes and
blobs that linger.

## The designs

A model compared them on 150 working sets of the reference sizes (`tools/benchmark/tidying.py` at commit `4547983`). The figures are
pages for each checkpoint, of which 74 are dirty. A restore reads all that is held. **Only the chosen design was built in the node.**

| Design | Sent | Each replica writes | and reads | Held | Blobs |
|---|--:|--:|--:|--:|--:|
| The owner tidies, with waste up to 0.5 of the live pages (0.1.0) | 120 | 120 | 0 | 475 | 3.6 |
| Each replica does the same to its own copy | 74 | 120 | 46 | 475 | 3.6 |
| EROS's migrator: each replica merges everything when the waste reaches 1 | 74 | 119 | 45 | 490 | 3.0 |
| The same, at 2 | 74 | 99 | 25 | 651 | 5.1 |
| The owner tidies, at 1 | 92 | 92 | 0 | 634 | 6.5 |
| The owner tidies, at 0.5, and keeps apart the pages written for every checkpoint | 106 | 106 | 0 | 480 | 5.9 |
| The same, at 0.75 | 93 | 93 | 0 | 557 | 7.8 |
| The same, at 1 | 86 | 86 | 0 | 635 | 9.8 |
| The same, at 1.75 times the root of the share that is dirty (chosen, with 1.7) | 91 | 91 | 0 | 568 | 8.4 |

- **Tidying at each replica saves packets, and no writes.** Each of the four disks must still move a page to free its neighbours. It adds reads, and the
  store would have to know what is inside a blob, and repair blobs that differ between replicas. Beside the chosen design it would send a fifth less.
- **The root was expected to gain 15% over a fixed share,** by giving small working sets more waste. It gained nothing that we could see. We kept it because
  it leaves large working sets at 0.5, and those decide the time to resume.
- **Freeing dead pages where they lie** was dropped on paper. It writes only the dirty pages, but into scattered holes, and a restore would make
  hundreds of reads for each process.
- **Emptying cold blobs spoilt the survey.** The node's own reads mark pages as used, so a heap that was moved during a survey became hot, and an old
  process took 8 ms longer to resume. That work now waits for the survey's end.
- **Writes and space pull against each other,** and no row meets both aims. One that did would have to keep fewer than four whole copies of cold pages,
  as an erasure code would.

## What it gave

| | Before | After |
|---|--:|--:|
| Blobs written by a node, steady, MB/s | 29 | 23, and 26 to 33 from the fourth minute while the cold blobs are emptied, which happens once |
| Its log, which was rebuilt meanwhile | 3.4 | 5.0 |
| Blobs on disk for each process, MiB | 17.0 | 16.8 for 3 min, then 14.7 after 6 min and still falling |
| Pause of an old 4 MiB process, p99, ms (three runs each of `tools/benchmark/images.py`, on a quiet machine) | 0.53 to 0.65 | 0.36 to 0.52 |

So both aims are missed, by about an eighth.

A restore reads about a quarter more, in 10 reads that go to the disk together where it made 6. All that the restoring threads do is a tenth of a restart's CPU time,
and the dead pages are under a tenth of that.

## CPU

Copying, compressing and checksumming run at the speed of memory, so their cost follows the bytes. In the steady state the workers took 65 µs for each call,
and now take 55: write 22, compress 14, scan and copy 19. Batches of 100 ms and an AVX2 checksum helped the writer. The loop spends about
0.5 ms on taking a checkpoint, and 0.4 ms on storing it and its record, spread over some hundred functions with cold caches. We did not halve either.

## After a restart

Sampling each thread showed what the long wake was. For 55 s the pager took 25 to 40 µs for each call to fetch cold pages, and as each process became whole it was
surveyed again, for 15 more. The pager now takes 15 µs, for longer, and an image that has had a survey waits 1 to 3 min for the next.

## Starts

A node let 48 MiB of new processes run unsaved, whatever its disks could do. Now that grows with what it has just stored. The 665 started in 8.7 to 9.4 s, against
15 to 19 s in runs of the same hour. The seven cores were then full, with 7 GB to encrypt and write beside the load of the processes that had started.

## A slow disk that is shared

At 5 MiB/s and 20 ms, with five servers beside the node, the log's writes were slow with or without blobs. So no batch tripled them, and blobs never rested.
Our first rule rested whenever the log's usual write took 20 ms. A wait for a CPU can look the same, and a moving average of the quickest writes was still fooled now and then
by a throttled disk. It now takes 24 slow writes in a row. With the second rule, blobs wrote about 0.5 MB/s on that disk.

The node then dropped blobs that it still needed, as its refill took longer than the minute for which they lingered, and fetched 1 GiB. Old blobs now stay until it has caught up.

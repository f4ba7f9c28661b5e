# A quicker run of the tests

**Problem.** `./run test` took 15 to 22 minutes on 32 cores. It ran five phases in turn, and clang-tidy on all 955 files each time.
Its last phase, the known issues, could not fail.

| Change | What it gains by itself |
|---|---|
| The compiler's cache hashes paths relative to the checkout | A second checkout built in 32 s, against 173 s |
| A file that has passed clang-tidy is remembered, by a digest of all that it includes | One file took 0.9 s, against 15 s |
| The unit tests run beside the end-to-end tests, as the lint does beside the labs | Their phase, of 81 s or more |
| The known issues leave the gate, and fail on any status but 1 | Their phase, of up to 240 s |

These are single runs on a machine that did other work.

**Tried and dropped: the labs beside everything else.** They mostly wait, so that ran all but the lint in 502 s on a busy machine. But in the third
such run, at a load of 130, `hiccup` broke P3: every node's checkpoints starved for the first 30 s, while the other tests started.

**Not done.** A precompiled header would speed up a cold build, but the cache cannot share one between checkouts without being told to ignore
what it depends on. Below 16 cores the phases still run in turn, since a starved site misses its deadlines.

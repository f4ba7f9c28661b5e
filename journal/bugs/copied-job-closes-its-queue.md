# A copy of a Python job closed its queue, and every worker paid it

**How it showed.** Three workers each took a job, logged `dataclasses.asdict(job)`, paid and acknowledged. The one invoice was paid three times.
A job that was sent to a process pool closed a file that the pool's child had opened. Release 0.1.0 has it too.

**Found by.** A tester of the clients.

**Cause.** `asdict`, `deepcopy` and `pickle` copied the object that owns a descriptor, and the copy's finalizer closed that number. The message
returned to its queue while its worker went on. A copy of a `Call` likewise ended the call, and one of a `Lease` did not hear of its release.

**Fix.** A copy of a descriptor, a call or a lease is the object itself. A descriptor is pickled as a random key, which finds the same object in any
process that opened or inherited it, and a closed one elsewhere. A pickled lease is not held until it is renewed. A call refuses to be pickled.

**Test.** Four cases in `tests/wrapper/cases.py`, from `test_a_copy_that_is_dropped_closes_nothing` on, and `test_no_copy_of_a_released_lease_is_held`.

**Cost.** A `getrandom` for each handle that Python opens.

**Failed attempts.** None. Loading every pickled handle as a closed one was rejected: a job that came back from a pool would be paid, and then fail its `ack`.

**Second reader.** A tester sent jobs to pools that fork, spawn or use a fork server, and back. A forked child could acknowledge one, the others got `EBADF`, and the parent's queue stayed open.
Copied and pickled jobs were also acknowledged through crashes, and 3,000 dropped queues left no descriptor open.

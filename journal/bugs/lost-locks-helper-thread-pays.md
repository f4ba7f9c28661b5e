# A helper thread's transfer went out once its lost lock was released

**How it showed.** Under a lost lock, `asyncio.to_thread` asked for a transfer, which was held back. The taker got `EIO` from another write, and closed the lock. The transfer then ran, and an invoice was paid twice.

**Found by.** An outside tester of the core.

**Cause.** [Other threads wait for the release](lost-lock-fails-other-threads.md), on the assumption that a taker outwaits the work that its lock guards. An error breaks that.

**Fix.** A thread or child that the taker starts under the lock, or wakes from idleness, works under that lock, and so on in turn. Those get `EIO` at once, even if the lock is released while their check is on its way.
A futex wait counts as idle if it lasts through a moment when no thread can run, and has 20 ms or more left. That leaves out waits for a busy mutex or for Python's interpreter. A proxied commit counts as the lock's work too.

**Test.** `test_a_helper_threads_change_does_not_outlast_the_lock`, with a new thread and a pool's.

**Cost.** An image that has ever asked for a lock looks at its threads whenever all are blocked.

**Failed attempts.** Failing every held-back change is the only sound rule, since threads share memory. It was not built: the manual promises that unrelated threads go on, and the audit checks that with a taker that gets `EIO` and closes, just as here.
So work that no system call hands over still passes if the taker does not wait for it: a helper that polls memory or a file, or a pool whose threads were never idle. `polling-helper-outlasts-a-lost-lock` shows that.

**Older processes.** Work that went through a pipe or socket to an older child passed in the same way, as with `multiprocessing.Pool`. Each pipe and inner socket now notes the thread of its latest write.
A reader in that process or below it then works under that thread's locks (`kernel/objects/traffic.cc`). The same process counts because `ProcessPoolExecutor` wakes its manager by a self-pipe.
Standard output and error are left out, so that a `tee` can still record the failure. So are ancestors, which get reports. With several writers only the latest counts.
The four cases of `test_an_older_childs_change_does_not_outlast_the_lock` failed before, and `test_a_child_that_logs_the_holders_output_goes_on` is for the other side.
The cost: a child that logs what comes by another descriptor gets `EIO` while the lost lock is held, as a logging thread does. An image that has used a lock walks a reader's ancestors at each read of a pipe.

**What that broke.** A tester of the day's fixes had an older child append Python's log records to a file. Its refused line stayed in its buffer, so every later flush was refused as a repeat, and it never takes the lock that ends that.
Readers of pipes are now only guests of a section, whose files do not become stale (`test_a_child_that_keeps_a_log_can_write_its_refused_line`, which failed before).
That let a pool's process flush a refused update over a rival's under the next lock, as a tester of that mend showed. A guest's repeat is now refused if it had read the file, which a logger has not (`test_a_child_cannot_repeat_its_refused_update_under_the_next_lock`).
A logging thread still has that fault, as has a taker that logs for itself (`log-thread-is-refused-after-a-lost-lock`). Its flush looks like that of a refused result, which must not land, so it was left.

# A stalled restore wiped the running site

**How it showed.** A `restore` was repeated while the first was alive. Both gave 0, and nodes had no store. If the first went on after the site had started, it removed confirmed data.

**Found by.** An outside tester of the operator's commands.

**Cause.** The repeat took the first one's intent for a dead one's. Nothing locked the target.

**Fix.** A restore locks an empty folder beside the key for each of its machines, and checks the places again once it has those.

**Test.** `test_a_restore_is_refused_while_another_is_alive`, which failed without the fix.

**Cost.** A stalled restore must be killed before it is repeated. A file system with no locks on folders has no such guard.

**Failed attempts.** Locking each machine's first part's folder made that before the intent was saved, which the test of killed restores refused.

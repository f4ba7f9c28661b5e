# After a crash, another program's change was taken for the server's own

**How it showed.** The storage server died between a commit and its change. Another program then made a like one. Two `mkdir lock`
succeeded, as did two exclusive creates, and an append of `parcel` vanished into another's `damaged parcel`.

**Found by.** The review of release 0.1.0.

**Cause.** A redo took any folder, link or empty file of that name for its own, and searched for an append as a substring.

**Fix.** The file `traces`. A new entry is made under a hidden name, its identity is synced there, and only then is it renamed. A redo
accepts only that identity, and otherwise gives `EEXIST`, or `EIO` with an unknown effect. The same file says whether a batch's changes were begun, and
where a displaced one landed. Without that evidence, only whole lines or long records are recognised.

**Tests.** `LookAlike.*`.

**Cost.** One more sync for each `mkdir` and `symlink`, and one unsynced write for each batch with appends or changes of names. Neither was measured.

**Left by this fix.** An equal append, when the crash falls after the server has begun its own, or cuts the power.
[The time of the server's death](../time-of-death.md) now settles most of those, and that entry says which cannot be decided. Removals, renames and hard links were
[a bug of their own](equal-removal-taken-for-own.md).

**Second reader.** Killed the server after a `mkdir`, a `symlink`, an exclusive create and a hard link, and let a program of the
host move the new entry away. The redo made each a second time, and the caller got 0. The 177 power cuts of another trial, under
such creates with no other program, gave no error and left no hidden name.

# Bugs in the storage server

| Symptom | Cause | Test |
|---|---|---|
| Acknowledged writes vanished after a power cut | A start dropped the edits of a file that it could not find, as when its file system was not yet mounted | `MissingFile.*` |
| A create, mkdir, link, remove or rename was reported as done, and was not | Another program came between the commit and the change, which was only logged | `Overtaken.*`, `Hooks.AHeldBackReply*` |
| A file was created, or taken for removed, in a bare mount point | A change of names was redone by path, before its file system was mounted | `Overtaken.NothingIsRedoneInABareMountPoint` |
| A file that another program had removed came back after a power cut | The newest change of names was redone even if it had been answered | `Overtaken.AnAnsweredChangeIsNeverMadeAgain` |
| One file had two inode numbers and two object IDs (P7, in an hour of random faults) | A kill between a create's commit and its link took the unnamed file. The start made another, but the reply still described the first | `Storage.ARedoneCreateDescribesTheFileThatItLeaves` |
| The audit row of an append that had moved kept the foretold offset | Only the completion record was corrected. Found beside the one above | `StorageSyncPoints.*`, for a create |

Refusing to start while a file is missing was the other cure for the first. It would stop a personal
site whenever its user removed a fresh file between `down` and `up`, so the edits wait instead. The
cure for the next two costs each change of names one more commit, which a busy server makes anyway.

## Another program's append was overwritten

An append got its offset before the commit, and was written there after it. Whatever another program
appended in between, or while the server was down, was lost. Tests: `SharedLog.*`, `Hooks.VoidReplies*`.

| Option | Verdict |
|---|---|
| Reserve the range with zeros before the commit | A crash leaves zeros that no call made, and `tail -f` shows them |
| A file lease, to keep other writers out | It needs the file's owner, and no other open descriptor, not even a reader's |
| Hold back every append's reply until it is known where it landed | Right, but each append ends its batch and costs two commits |
| Foretell the offset, append with `RWF_APPEND`, and void the batch's replies if that was wrong | Chosen: one `lseek` more for a file that is not shared |

Voiding closes connections, so a file that another program appends to all the time could starve reads.
So it happens once for each file, and after that the third option is used for that file.

## A read from the future, which was the recorder's

An hour of random faults gave one P8: a read saw 47 bytes that the checker held could not be there yet. The server
was right. The append had been issued 0.4 ms before the read. But ten rows earlier in the audit table stood the
open of a process that had just started, whose trace was sent before the recorder accepted its connection, and so was
stamped when it was read, at least 11 ms late. That stamp bounded every later row, even one that had been
answered 8 ms before it. The recorder now marks such stamps and gives a true lower bound.
Tests: `Recording.EachMessageWasSent*`, `Properties.ALateStamp*`.

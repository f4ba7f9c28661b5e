# An image of over 2 GiB was saved empty

**How it showed.** A program held 2,100 uncollected answers of 1 MiB. After a pause it began again from its start, and
paid a second time.

**Found by.** The review of release 0.1.0.

**Cause.** Protobuf encodes a message of over 2 GiB as nothing. The checkpoint then had no image, which a restore took
for a program that had yet to run.

**Fix.** Each call is encoded as an image of its own, and an image is parsed field by field, so its size has no such
bound. The kernel's part is one field: if that is too large the checkpoint fails, with the reason. A checkpoint that has
a count and no image parks its process.

**Test.** `AnImageOfOverTwoGibibytesComesBackWhole` and `ACheckpointWithNoImageIsNotTakenForAProgramThatHasYetToRun`. No
test makes a kernel of 2 GiB.

**Cost.** A restore copies each field once more, which was not measured. The format is the same.

**Failed attempts.** Counting answers toward the limit on calls was rejected: it would refuse what the stated limits
allow, and change how old logs replay.

**Second reader.** Took a checkpoint of a program with 2,100 answers of 1 MiB, ran `core` on it, and killed the site. It
carried on, and paid once. A kernel of 2 GiB was not tried.

# `run` failed on a lazily restored program

**How it showed.** After a restart, `run --count 15000` of a program of 20 MiB that was already running made 5,120 processes, and said that the file "kept changing".

**Found by.** A tester of release 0.4.0.

**Cause.** A restore leaves a file of over 4 MiB lazy. But a node looked for the blobs of a lazy file only from 32 MiB on, so it asked for the upload again after each shard had stored it.

**Fix.** It looks for the blobs of any lazy file.

**Test.** `Pins.ALazyLibraryCanBePutIntoAShardWhileTheNodeHasItsBlobs` and `run-fails-on-a-lazily-restored-program`.

**Cost.** None.

**Failed attempts.** None.

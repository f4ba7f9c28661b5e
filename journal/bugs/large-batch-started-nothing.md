# `perdure_start` refused a whole batch of over 4,096 calls

**How it showed.** It returned `E2BIG` for 5,000 transfers, where `perdure.h` says that those past the limit get `EAGAIN`.

**Found by.** An outside tester who checked a record of requests.

**Cause.** The system call bounds what it reads, and the library passed any count on.

**Fix.** The library passes the first 4,096, and refuses the rest with `EAGAIN`. `abi.h` names the limit.

**Test.** `Overload.StartsAsMuchOfALargeBatchAsFits`.

**Cost.** A program gets the fix only when it is linked again.

# A flipped bit in etcd stopped a server

**How it showed.** A bit flipped in the number of a ledger's binding, on one member's disk. The names replicas believed it, and calls to the ledger waited.

**Found by.** An outside tester of the store.

**Cause.** Neither etcd's database nor the values in it had checksums. Nor had the files in `control/`.

**Fix.** Each value begins with a checksum of itself and its key (`control/etcd/seal.h`), and a reader that finds it wrong asks the next member. A file in `control/` has one too.
A keeper compares all its member's keys with the others' at one revision, at its start and every ten minutes. If two agree against it, the member is rebuilt.

**Test.** `test_a_member_whose_disk_flips_a_bit_misleads_nobody_and_is_rebuilt`, and `Seal.*`.

**Cost.** Ten bytes a value. One that an earlier release wrote has no checksum until it next changes, so it can be read wrong in the seconds before the comparison.

**Failed attempts.** A checksum at the end was dropped unbuilt. A part of 0.3.0 that still ran would keep it as an unknown field when it changed the plan, and every member's value would seem damaged.
The files at first had the same seal, which made a value in a newer format pass for damage in `test_formats.py`. Their checksum now leaves the version to its reader.

# Release 0.3.1

## Stored sites

The sites in `tests/stored_sites` were stored on a CPU with another layout of the AVX-512 registers, so the tests that resume their processes skip on this one.
All twelve were therefore stored again here, outside the repository, by the same scripts. The releases were 0.1.0 (built from 667514ef), 0.2.0 and 0.3.0.
The only change was to leave `--pinned` out for the first two, which lack it.

`tests/e2e/test_stored_*.py`, `test_import.py` and `test_identity.py` then ran against those. **All 65 passed and none was skipped**, on 589a6919 and again on 3bf9867b.

The changelog's upgrade steps were also followed by hand on 3bf9867b, from 0.2.0 and from 0.3.0, after a `down` and after a kill. Three Python workers on four nodes were amid 400 jobs.
Each time, the ledger had 400 payments, the journals had every job, and an SQLite file on a mount had each once. A backup by 0.3.0 still verified, and took the next one.

The two sites of 0.3.1 were stored by 6132fcb6, on this CPU.

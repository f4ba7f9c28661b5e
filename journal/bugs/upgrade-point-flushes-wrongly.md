# `upgrade_point` flushed too little, hung, or raised

**How it showed.** In C++ it left the buffer of an unsynced `std::cout`, and waited for good while another thread was in `fgets`. In Python it raised if `sys.stdout` had no `closed`.

**Found by.** An outside tester of the client libraries.

**Cause.** It was `fflush(nullptr)`, which knows nothing of C++ streams, and takes the lock of every `FILE`.

**Fix.** It flushes the standard C++ streams, and then each `FILE` that has bytes pending, by glibc's own list. Python flushes whatever has a `flush`, and the original streams too.

**Test.** `test_a_point_flushes_every_stream_though_another_thread_reads_one`, `test_a_point_flushes_the_real_output_behind_a_wrapper`.

**Cost.** A C++ program must be compiled again. An unsynced stream has no lock, so threads that share one must hold theirs around the point.

**Failed attempts.** None. To flush only `stdout` and `stderr` would have lost what a program's own files hold.

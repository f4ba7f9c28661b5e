# An inherited descriptor came to name the program's input

**How it showed.** `perdure run -- awk '{ print $1 > "/dev/fd/3" }' orders 3>numbers` overwrote `orders`, with status 0.

**Found by.** A tester of the clients.

**Cause.** A program gets only the standard streams, so its first `open` took the number 3.

**Fix.** The Spec lists the other descriptors that the command has inherited. They are closed in the program, but their numbers are not free until it closes
or replaces them. So each use fails.

**Test.** `test_no_file_gets_the_number_of_an_inherited_descriptor_by_chance`.

**Cost.** None. Refusing such a `run` was rejected, since `make`, `flock` and build servers leave descriptors open.

**Failed attempts.** None.

**Second reader.** A tester of the files ran Bash, Python's `subprocess` and `make` with inherited descriptors, also under `make -j4`. All worked, and a number stayed reserved through a crash.

# A journal's reader got part of a write

**Symptom.** `perdure journal`, with or without `--into`, ended in the middle of a write, with status 0. It took a journal of over 4 MiB that grew during the command, with writes of any size.

**Cause.** The command reads 4 MiB at a time until it has passed the end that it first found. It kept all of the last reply, which could stop anywhere in a newer write.

**Fix.** It stops at the end that its first read reported, which is always that of a whole write.

**Test.** `test_a_reader_gets_no_part_of_a_write_that_is_made_while_it_reads`.

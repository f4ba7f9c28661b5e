# A command lost its output, and gave status 0 or aborted

**How it showed.** A listing to a full disk gave 0 if it fitted the buffer, and aborted if not. With standard output
closed, the first file that the command opened took its place.

**Found by.** The review of release 0.1.0.

**Cause.** Nothing looked at the last flush, nothing caught the exception of a failed print, and only descriptor 0 was
filled.

**Fix.** `main` fills descriptors 0 to 2, in servers that are built with the kit too, and runs the command under
`with_output_checked`. If only the last flush fails, the message says that the command was carried out, so that nobody
repeats a transfer.

**Test.** `test_a_command_whose_output_is_lost_fails` and
`test_a_closed_output_is_never_one_of_the_commands_own_files`, which both failed before.

**Cost.** None.

**Second reader.** Seven commands gave 1 on a full output, and `dequeue` kept its message, also with a closed one. Found
that `queue enqueue --lines` stopped part-way without saying how many lines it had added. It now does, as
`test_an_enqueue_that_stops_part_way_says_how_far_it_came` shows.

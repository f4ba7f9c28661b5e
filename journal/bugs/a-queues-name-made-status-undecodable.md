# A queue's name made the output of `status` undecodable

**How it showed.** The oldest job was in a queue with a Latin-1 name, and a script that read `status` as UTF-8 raised an exception.

**Found by.** A second reader, naming queues with odd bytes.

**Cause.** `as_one_line` escaped only control characters, and `status` had come to print a name that any program chooses.

**Fix.** It also writes each byte that is not UTF-8 as `\xNN`, in every table and message.

**Tests.** `test_a_server_with_many_queues_has_few_series_unless_a_scrape_names_them`. It failed before.

# A mapper forgot its file's version just before an outage

**Found by.** A run of CI before release 0.3.1.

**How it showed.** A shared mapping gave old bytes after the host had rewritten its file while the pinned server was down.

**Cause.** The server reports no state for a file whose times have just changed, as a new link makes them. The node put that in place of the state that it knew, and could then see no rewrite.

**Fix.** It keeps the last state that it knew of the same file. By reading, a gap remains if it has never been told one.

**Test.** `test_no_news_of_the_hosts_write_overtakes_the_end_of_a_shared_mapping[True]` failed 45 of 300 runs before, and 0 of 150 after.

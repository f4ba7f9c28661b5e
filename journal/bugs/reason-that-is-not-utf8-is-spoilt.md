# A reason that was not UTF-8 was spoilt

**How it showed.** The Latin-1 reasons `Müller` and `Möller` came as the same text, from the gateway and from `queue list --json`.

**Found by.** A tester of release 0.4.0.

**Cause.** They went straight into JSON, unlike bodies and results.

**Fix.** Such a reason also comes as `reason_hex`, and such a queue's name as `queue_hex` in that list.

**Test.** `test_a_reason_that_is_not_text_is_given_in_hex_too`.

**Cost.** None.

# Processes that failed together were restarted together

**How it showed.** 200 workers failed at one instant, because what they needed was away. At their fifth restart they still started within one second, and so would strike a recovering service all at once.

**Found by.** A trial of the product as a new user.

**Cause.** The pause before a restart was exactly 1, 2, 4 s and so on.

**Fix.** Each pause is drawn evenly from three to five quarters of that. The draw is in the process's first record, so the mean and the stated lengths stay as they were.

**Test.** `RestartPolicy.PausesOfOneLengthAreSpreadEvenlyOverAQuarterEitherWay`.

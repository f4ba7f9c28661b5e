# A member in reserve removed members that only it could not reach

**How it showed.** It was not seen to happen.

**Found by.** Reading the code.

**Cause.** It went by its own view alone.

**Fix.** A member that it cannot reach counts as away only if the member that it asks has no connection to it either, by that one's metrics.

**Test.** `EtcdMembers.APeerIsActiveOnlyWhileTheWitnessHasAConnectionToIt` covers the reading of the metrics. No test cuts the network.

**Cost.** One more request for each member that does not answer.

**Failed attempts.** None.

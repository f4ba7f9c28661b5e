# A site that gained its third rack could not outlive one

**How it showed.** Every shard was listed as `ok`, and without one of the first two racks half had no quorum.

**Found by.** The review of release 0.1.0.

**Cause.** With two racks a shard has four members on different machines. With three racks it should have three, and
nothing ever dropped the fourth. So two shared a rack, and the quorum stayed three.

**Fix.** `Steward::drop_surplus` drops a member that shares its rack, once the shard has one in every rack and all
keep up.

**Test.** `Repair.ASiteThatGainsAThirdRackOutlivesTheLossOfAny`.

**Cost.** Such shards go from four replicas to three, as a new site of three racks has.

**Second reader.** Read only, and found no fault.

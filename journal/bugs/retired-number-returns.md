# A new node with a retired number held nothing, and nothing said so

**How it showed.** A node was retired and taken out of site.toml, and its number was later given to an empty one. `status` listed
it as running in a healthy site. It was given no replica.

**Found by.** The review of 0.1.0, which asked what stops a removed number from returning.

**Cause.** A number stays retired, and only a metric showed that.

**Fix.** `status` names each retired node that site.toml lists, with the command that undoes it.

**Test.** `test_a_new_node_with_a_retired_number_is_shown_as_retired`.

**Cost.** None.

**Failed attempts.** None. The number is not refused, since a former member that has lost its disk looks the same. Either is
given its tombstones, and after `--undo` it was given replicas. Before that it is one bad disk of the old sets, as `shard list` says.

**Second reader.** Retired one of four nodes. `status` named it until `--undo`. Did not give its number to an empty node.

# A lost member of etcd could not be replaced on another host

**How it showed.** The new member waited for ever, so no other rack with a member could be drained.

**Found by.** The review of release 0.1.0.

**Cause.** A member with no data looked for itself in etcd's list by its address. The old address stayed listed, and
etcd admits nobody while a member is missing.

**Fix.** It first has etcd remove each member whose address site.toml lacks and which does not answer.

**Test.** `test_a_member_of_etcd_is_replaced_at_another_address`, which failed before.

**Cost.** None.

**Second reader.** Read only, and found no fault.

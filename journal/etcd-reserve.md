# Replacing lost members of etcd

## Problem

A site had three members, and one that was lost stayed listed until an operator moved it in site.toml. Two lost racks took the quorum, and with it all repair.

## Options

| Option | Verdict |
|---|---|
| A member in every rack | Ten racks outlive four losses, but each member takes 122 MiB and a process, and a lost one still counts against the quorum |
| The coordinator replaces members | It cannot start a process on another machine, so something must wait there anyway |
| A reserve that runs as a learner | etcd 3.4 has one learner at a time |
| Add the newcomer, then remove the lost one | etcd adds no member, not even a learner, while a voter is out of touch |
| **An empty part waits, removes what is lost, and joins** | Chosen. A wiped member already waited and joined in that way |

site.toml gives only a count, `etcd_reserve`. A list of names would be wrong after the first replacement. The default of 0 keeps every existing site's voters.

## What went wrong on the way

- **Always joining as a learner** is what etcd's docs advise, and it failed `test_a_member_of_etcd_is_replaced_at_another_address`. That kills one of two voters as soon as the third member
  has a log, and a learner that is not yet promoted cannot help. From an even number of voters, one more leaves the quorum as it is, so there a learner only adds risk.
  A newcomer is now a learner only from an odd number.
- **A majority of empty parts is no longer enough to found a cluster.** With voters 0, 1 and 3, and 2 in reserve, a wiped 0 and the empty 2 are a majority of the founders, while 1 and 3 still
  have a quorum. The rule now counts the whole reserve against them.
- **A part in reserve remembered for ever that all had once been empty,** at the site's birth. It now forgets that whenever it sees a cluster work.
- **A removed member exits with status 0, and says why only as a warning.** So etcd now logs warnings, and the keeper drops all but that one. systemd and `up` had to learn to start it again.
  The keeper notes the verdict in a file at once, since systemd kills it as etcd ends. That was not tried under systemd.

## Figures

Seven racks in network namespaces, on a busy machine, with `repair_after_s = 3`, in one run. Two racks went dark. Their members were removed after 35 and 39 s, and both
replacements had been added after 52 s. A third rack was then lost, and etcd still answered. The two that returned were in reserve within 2 s.

## Limits

- A part in reserve goes by its own view. If it alone is cut off from a member for ten minutes, it replaces a sound one, which then becomes the reserve.
- A member that flaps is not replaced, and a replaced one that can reach none of its old peers never learns of it. It then serves nothing.
- Two parts that join an even number of voters at once could leave one voter too many, if one of them stalls for over 5 s between reading the list and asking.

**A second reading** found no way to split the cluster. Two running sites of seven racks, which gave a member up after 10 s, took 23 random faults between them: members killed, frozen and wiped, one or two at a time, and crashes of the whole site.
Every `up` succeeded, and each site ended with the same five voters on every member and two in reserve. No network was cut. By reading, a reserve that can reach only one voter removes the others down to two before it joins.

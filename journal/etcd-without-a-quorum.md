# When etcd's members give up their data

**The problem.** [etcd once stayed without a quorum](bugs/etcd-stayed-without-a-quorum.md) after two bad disks, and two simple faults reproduced that.
Everything in etcd can be written again from the nodes and the names replicas, so waiting for an operator protects nothing.

## Options

| Option | Result |
|---|---|
| Let empty members found a cluster beside one that runs | It ends one of the two reproductions. It does nothing for two members with data that do not know each other, as after an old disk, or for one empty member beside one that is away. |
| Give up the data after 60 s with a majority of the parts in reach and no quorum | It ends all of those. But an overloaded cluster also serves no read, and would lose its data each minute. The model shows that as `without.spare_fellows`. |
| The same, unless most voters run and list each other's IDs | Chosen. Such members need only time. |
| Run the survivor with `--force-new-cluster` | Not built. It keeps the data, but makes the survivor's possibly old state the truth, and needs the survivors to agree on one of them. |

The wait is 10 s if even the absent voters could not bring a quorum back, and otherwise `repair_after_s`.

A member that dies is a separate case, since it answers nobody. etcd's messages for damage vary with the page and the release, so the keeper lists the
errors of the machine, such as a taken port, and blames the data for any other panic. A wrong guess costs one member a rejoin, and its data stays in `data.old`.

## What the model found necessary

Founding had been rare, and gave each founder the ID that it had before. Once it is automatic, a member that was away returns to a new cluster under a founder's ID,
with another log (`without.fresh_token`). So a later founding draws one of 65,535 tokens. etcd does not give out its token, and a late founder finds it by hashing each.

Equal tokens had hidden a race, in which two empty members each take the lead. With drawn tokens that would make two clusters, until one was outvoted. So the leader first waits up to 3 s to hear from every founder.

## Second reader

The count of parts in reach included those that had yet to join, so [growing etcd could cost a sound member its data](bugs/growing-etcd-condemned-a-sound-member.md). That is fixed.
Clusters of three and five went through 109 random rounds of pauses of up to 20 s, kills and stops in the middle of a start, and no member set its data aside.

`test_etcd.py` now takes a member's answer of `null` for an empty list, where it used to raise an error. That is as strict as before: every caller waits for a list that is not empty, or looks a name up in it.
A member that lists nobody for good still fails. Only one that does so for a while passes, as one that refuses connections always did.

## Limits

The model has three members and five faults, and no learners or reserve. The simulator does not run etcd. If fewer parts run than could found a cluster, they wait.
The option for etcd 3.6 and later was tested only against a script that stands in for that release.

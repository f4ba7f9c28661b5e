# Changing a shard's members

## Problem

A lost machine's replicas have to be rebuilt elsewhere, under the store's promise that one disk may be
silently old.

## Options

**Raft's change of one member in one entry.** The plan was this, until the model showed that it loses
records. {A,B,C,D} adds E, and commits on {A,B,E}. A's disk goes back to before the change, C and D prove
it, and the three elect an owner. We did not build it.

**A joint step (chosen).** Any proof under the old set then meets a replica that has the change. It also
allows a replacement in one change, so a shard never rests at five members, where two quorums share only
one.

**The newcomer known only to the owner**, to save an entry. Then it could not be proven before it
counted, a new owner would forget it, and nothing would tell it to drop its copy. So catching up is an
entry too.

## Wrong guesses

- That a vote stays good while its candidate copies a better log, and that a tombstone could reuse the
  answers of its boot. The model refuted both ([bugs/early-members.md](bugs/early-members.md)). The random runs had
  passed 599 of 600 seeds with neither in sight.
- That a new site may go ahead without a node that is late. With etcd wiped, a new site cannot be told
  from one whose only good disk is on that node. Creation now waits for every node.
- That any rotten blob can be fetched again. In an uncommitted tail it may be the only copy, and the
  others' proofs then wait for ever. Dropping the tail quietly would undo an acknowledgement, so the node
  drops it under a new boot nonce and counts as a lost disk.
- That a removed node no longer matters. One seed in 55,000 wiped such a node, and much later rolled a
  member's disk back to when the two were the whole set. The members now restore lost tombstones.

## Accepting a loss

A higher ballot is not enough. If the old members come back together, they elect under a yet higher one,
and their log wins. So each accepted loss begins an era, and replicas of different eras never count each
other.

# What the Spin models found

## Problem

The store passed thousands of random-fault seeds, yet with crash vectors removed it still passed
1,000 of them (`store-protocol.md`). Random faults do not reach the deepest cases. We wrote the
models from the code, not from the design, with a switch for each rule.

## Findings

**1. A close could hang and cost a message** (`bugs/early-calls.md`). The gate and the session each looked
right alone. We saw it while writing down when a close cancels, and added a progress property for
it: safety properties do not notice. On the real system the program hung, and then swallowed the
next message of the queue.

**2. One member at a time is not enough with old disks.** The design changed members as Raft's
single-server rule does. But a disk that rolls back also forgets the change, and is then proven by
members that never heard of it. Both sets must agree on commits, and on elections too, or a node
leads one ballot twice. The proof must follow the members that the log ends with. This was found
before the code was written, which uses a joint step for that reason.

**3. A vote outlived the members that it was cast under.** With joint steps in place, the model
still lost a record. Of {A, X, K, D}, K stands, X votes, and K stalls. X's disk rolls back, and A
and D prove it. D is removed, and A and X commit more. K wakes, copies the log as far as the
removal, and finds that it and X's old vote are a quorum of {A, X, K}. The first version of the code
did the same: "ballot 200001 lacks record 6, which ballot 100000 committed"
(`AVoteDoesNotCountForMembersThatCameAfterIt`). A candidate now resigns when its members change.

**4. A returning tombstone could be proven by reports older than what it had dropped.** It keeps its
boot, so no nonce makes its answers fresh. Proven with a log from before its removal, it and a
laggard are a quorum of the old members, with no disk fault at all. The code narrows this more
than the model does: it also needs the copy to stall for 5 s, or an inviter that is itself empty. We
did not reproduce it in the simulator, only in the proof's own logic
(`IsNotProvenByOldReportsUntilItsLogHoldsItsRemoval`). Its log must now reach its removal.

Two fixes that the random runs found were added to the model afterwards: a wiped former member's
tombstone, and giving up a rotten tail. Each holds, and each has a counterexample without it. The model
had missed the first because it never took a wiped node to be repaired until it was proven.

The log without changes of members, and the safety of calls, showed nothing wrong.

## Wrong guesses

- **We declared the joint scheme safe too early.** The first searches gave a ballot two entries: the
  two steps of a change. Finding 3 needs a record after them. It showed up only because a search of
  two changes had longer logs. A passing search says little unless its bounds hold each ingredient.
- **We expected two lost disks to show why boots must be equal**, and not just no later. It takes
  three: two quorums of four share two members, so one false acknowledgement does no harm. In a set
  of three, the owner itself must answer the proof.
- **We expected a repeated read to show as a changed read.** The server's check of sequences gets
  there first, and parks the process. Several rules of the client likewise protect against a false
  alarm, not a wrong answer. A false gap is no small thing: the server condemns its own volume.
- **Hash compaction is not safe here.** `-DHC4` takes far less memory, but it found 484,778 states
  where five exact methods each found 486,826, and it lost 12% of `calls.three_faults`. We did not
  find out why. Deep searches store whole states, and have smaller bounds.
- **`-DCOLLAPSE` saves nothing**, since all state is global and so is one component.
- The first search of changes lost a record by shrinking to one member and rolling its disk back.
  That is the stated limit of a lone replica, so changes in the model keep two.

## Making it fit

Four replicas, two ballots and two restarts of any kind passed 14 million states in 40 s without
ending. Starting from an elected owner, taking entries only just before a report, and gathering no
more reports than are needed brought one restart from 724,194 states to 376,307. The large gain
came from one kind of fault for each search: two old disks take 486,826.

Calls with a cancel, an exit and a wait together passed 9 million states at two calls and one fault.
Apart, each takes under a million, and each rule still has its counterexample.

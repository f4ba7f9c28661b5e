# A slow node offers its resumes to others

## Problem

In one restart of the full site, 90% of the machines were ready at 5.2 s, and the last at 28 s. The whole tail was two hosts that lost 50 to 60% of their time once they got busy. One had lost only 13% before.
The coordinator began to shed their shards after 13.5 s. No saving of CPU time mends such a host, and its past does not show it.

## Options

| Option | Verdict |
|---|---|
| The coordinator sheds sooner | Done too, but it must first be elected, and surveys once a second |
| A member that has finished rehearses unasked, and stands for election when it is ready | Not built. It cannot see how far the leader has come, and would depose one whose processes already run, which may lose work or park them |
| The leader offers, as a [planned move](following-moves.md) that it gives up if it is ready first | Chosen. It adds no rule to the hand-over |
| Offer blindly, and let a busy member refuse | Not built. At 1 s nearly every node is behind, so there would be over a thousand refusals a tick. Members say in their reports whether they have finished |
| Offer once the peers have been finished for a while | Not built. It also fires on a node that is about to finish, and says nothing after a rack's loss, where most peers have nothing to resume |
| Offer what the last second's pace would not finish in 2 s | Chosen |

A node takes two shards in 30 s, since takers that ended with over 200 processes had stayed the slowest nodes for minutes.

## Gain

In the joined simulation, which is no measurement, a site of twelve processes restarts and its leader takes 1 s over each step of a replay. All are calling again within 2 s of the start.

In the first run at full size with offers, 56 shards went to a member, 1.3 s after the offer at the median. The last machine was ready at 7.3 s, and had lost 56% of its time. That run had other hosts and other changes too, so it is no measure of this one alone.

## What failed

In that run 160 of 300 nodes made 835 offers, of which the leader won 272 and members refused 507. The pace counted only finished replays, and a node's replays end together, so most nodes had seen none after 1 s.
Those offers also used up the takers' quotas before the slowest nodes could. Now a restore counts as progress too, a withdrawn offer frees its place, and a node offers each member one shard in 200 ms.

## Cost

An offered shard is restored twice, and leaves the load uneven until the coordinator moves it home. Each start of a node costs one more round of reports.

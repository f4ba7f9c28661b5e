# The store's protocol: reports instead of requests

## Problem

A replica has to prove itself after a start, pre-vote, vote, acknowledge, confirm and catch up. As
separate request and reply pairs, each needs its own retry, and its own answer to "which boot is
this from?". A site restart should also wait on no timer.

## Choice

One message, the report, carries a replica's whole state and is sent when that changes. Each step
is a condition on the latest reports. A new session resends them, which is the only retry. One
fetch-and-slice stream serves following, proving and adoption. We did not build the request and
reply design.

Votes ignore the candidate's log, as in Viewstamped Replication, and the candidate then copies the
best one. With Raft's rule a planned successor that is one record behind loses its election.

## What needed care

- **Nonces have no order**, but crash vectors need one: a delayed greeting from an old boot must not
  replace a newer boot. A counter on disk is no help, since the disk may be old. A node believes a
  boot only if it answered on a link opened after the previous boot was learned. That orders boots
  with nothing on disk, and no sync before an answer.
- **Known to be empty.** Two wiped disks and a laggard are three answers, and would agree on losing
  the data. A replica learned from a peer is marked on disk as not whole until it is proven.
- **Trims.** An entry of an earlier ballot can be committed and yet be missing from a better log
  (figure 8 of the Raft paper). As a trim point it could never be given up, and its replica could
  never be proven against that log. So a trim point is always of the owner's own ballot.

## A wrong guess

We took it that a replica waiting for a trimmed blob would always hear of the trim. A feed from a
member that does not lead ends at its head, so it does not. Two of 15,000 seeds left a replica
unproven for good. It now asks again after a second
(`ALaggardStopsWaitingForABlobThatHasBeenTrimmed`). An earlier 4,800 seeds had missed it; these came
after faults were made to lie in wait for elections.

## Do the tests bite?

Each rule was removed in turn, and 1,000 seeds were run, with faults at random times only.

| Rule removed | Seeds that failed | Scripted test fails |
|---|---|---|
| Sync the log; sync blobs | 970; 991 | yes |
| Confirm with a quorum | 72 | yes |
| Adopt the best log | 52 | yes |
| Proof; one answer of the proof | 33; 16 | yes |
| Trim only after the commit | 13 | no |
| Take an entry only with its blobs | 5 | no |
| Crash vectors | 0 | yes |
| Empty replicas do not count | 0 (seeds lose one disk at a time) | yes |
| Count only this ballot's entries; only this ballot's promise | 0; 0 | no, so `tenure_test.cc` was added |

Random faults do not find the deepest cases. Those need scripts or a model.

# Judging and timing a move to a follower

## The problem

A planned move used to stop a process, checkpoint it, and restore it elsewhere at the same step. Now the heir restores the process and replays its log
while the owner still runs it. So for seconds a process has two lives, and the second repeats steps. The lab was wrong about this in two ways.

- **The figures.** A move that repeated a step counted as time down, and a move of over 1 s was left out of the pauses. So the longest pause that the lab could report was 1 s, while real ones lasted 11 s.
- **The checker.** It took a life for the process's own from its opening. It would have blamed the heir for the owner's newer checkpoints. It also skipped the age of checkpoints while the heir followed, and for two intervals after.

## The checker

A life is a **follower** only if its node marked it as a rehearsal, and it opened while an earlier life still ran on a machine that no fault had struck. Every other life keeps its rules.
A rehearsal after a false silence is a follower too, since nothing outside tells it from a planned move.

| Rule | Before | For a follower |
|---|---|---|
| Whose checkpoint a sample is about | The last life opened | The owner's, until the follower is adopted |
| The age of the last checkpoint | Counts only after a life has run for two intervals | Counts on through the move, if that lost no step. This is stricter |
| No restore from before a reported checkpoint | Its first step, against every report before it opened | Its first step, against reports of at least an interval before it opened. The step that it resumes at, against all reports. Later lives are still held to all of them |
| The age of what was restored | At the former life's last step | Its checkpoint, at its opening. And any steps that it lost, at the former life's last step |
| No restore from before an earlier restore | Against the life before | Against every earlier life. For one that opened after it, the step that it resumes at counts |
| P10's 30 s start afresh | At the opening | At the opening, and only for a call that outlasts the adoption. Counting from the adoption, as at first, excused all the time of following |
| P11's cases | At the opening | At the adoption |

One rule allows something new: a follower may start from a checkpoint that was superseded less than an interval before it opened. It must choose its checkpoint before its trace opens, and the owner runs on meanwhile.
The promise is about the state that a process resumes from, and that is checked with no allowance. P1, P2 and P4 are unchanged, so each replayed step must still be identical, and no undone step may have had an effect.

The stricter count of the age failed two scenarios with stepped clocks. An heir dates the checkpoint that it inherits by the giver's wall clock and its own, so it reported ages of 602 to 605 s.
A failover has always done that, and the checker never judged a life's first two intervals. Now it leaves those unjudged only after a step of either machine's clock. The age that a restore shows needs no report, and is still judged.

## The pause

| Where the pause starts | Why not |
|---|---|
| The last step | A planner steps about ten times a second, or rests for 35 s. Its idleness would swamp a pause of 50 ms |
| When the process's clock stopped | That trusts the runtime. A node that holds a program while its clock runs would show no pause |
| When the old life's connection closed | A node may keep a stopped program for long |
| **The earliest of the last two and of when the program next had work, but not before its last step** | Chosen |

Each step now says until when the planner has no timer, which costs 8 bytes and raised the trace's version. A planner with a call outstanding is never idle, except in a blocking dequeue that its server cannot have answered yet.
So a pause may be overstated by one call's latency. It ends at the first live step, and never at a replayed one. If steps were lost, it starts at the last step that was kept.
A halt whose move is given up is no change of machine, so it is in none of the pauses.
Across hosts a pause is uncertain by `clock_error_ms`, which is added before it is compared with 1 s.

## Two rules for "back"

`back_s` and the other clocks keep their rule, under which every move to a follower is time down. `back_by_pause_s` and `by_pause` excuse a move that had no fault, lost no step and paused for less than 1 s.
The old rule also asked that the process be ready, and its handles answer, within that second. The new one does not, since that is the latency of calls, which the windows of the time to resume judge. `pauses.planned.until_answered` reports it.

The calls that a pause puts off count in the latencies if either rule excuses the move. Otherwise the new moves would have left the latencies, and flattered them.

`tests/lab_check/followers_test.cc` and `pauses_test.cc` have a case for each rule.

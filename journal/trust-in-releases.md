# Trust in releases

## The problem

In release 0.4.0, whether a fleet could go back to a release followed from four fields: the fleet's `proven`, the plan's `is_proven` and `fallback`, and each revision's outcome.
Testers found six ways in which they disagreed, and each gave an untried or undone release to the whole fleet.

## Options

None of these has a cost worth measuring. Only the last was built, and the others were rejected on the histories shown.

| Option | Verdict |
|---|---|
| Only refuse a second undo | `auto_undo` still returns to the undone release if the undo was overtaken |
| One state for each release | Take v1, then v2 which fails, then v2 again which passes. An undo must go to v1, and not to the earlier revision of v2. So the revisions need a state as well |
| **One state for each revision: untried, proven or rejected** | The fallback is the release of the latest proven revision, and an undo goes to the latest proven one before the present |

## The rules

- A revision is proven when its rollout ends, or at once if it has the fallback's release or copies one that was rolled out in full.
- A failure rejects only that revision. If it rejected the release, one poisoned job during an undo would send failed members back to a release that is older still.
- An undo rejects the releases that were applied after the one that it copies. So `--to` an older one rejects those that it skips, and `--to` a newer one rejects nothing.
- An undo to an untried revision rejects nothing while another is proven, since the fleet needs that one until the canaries have passed.
- A fleet's first release is proven by its watch alone, as before. Its members can run nothing else.

A note of 0.4.0 gets its states by going through its revisions in order with the same rules.

## The model

`tests/fleet/model.cc` now drives the upgrade machine too, and has removals, adoption, pauses, a lost home shard, exits with 0, held jobs, a server that is down, and `kill_after`.
It asserts at each step that no program is ended amid its work, that no untried, undone or removed release is given out, and that a converged fleet is so.

Its first runs failed twice, both by its own rules. It let a program hang while it was held at its point, and it forbade the fallback in the case of the fourth rule above.

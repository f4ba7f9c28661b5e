# No code for running parts of an older release

**Problem.** Release 0.2.0 could run beside 0.1.0, so that a site was upgraded rack by rack. That took branches in the store, the name
service, the node, the commands and both client libraries. Some gave up safety for it:

- A names replica did not wait for a shard if any member refused `names.witness`, so fences did not hold in a mixed site.
- A command took a node's refusal of `calls.save` for a saved position.
- A lone member of a shard did not wait to hear from a node of 0.1.0.

No test ran the two releases together, and one known issue, `fallocate` on an old storage server, came from mixing alone.

**Options.**

| | For | Against |
|---|---|---|
| Serve 0.1.0, 0.2.0 and 0.3.0 side by side | No stop | Three variants of each protocol. Each new fence would be void while one old part ran |
| Ship the old binary inside the new, and switch when all have it | No stop, no branches | Two releases in each package, and a protocol for the switch |
| Raise every service's version, and refuse the rest | No branches. Every promise holds whenever the site answers | The site stops for the upgrade |

**Choice.** The last. A stop loses nothing, and processes carry on after it. Builds with the same protocols still mix.

**What stays.** All that reads stored data. That includes the node's handling of 0.1.0's answers to calls on files and queues: a log of
0.1.0 or 0.2.0 may hold such answers, and its replay must make the same calls after them.

**What a user sees.** A refusal alone would leave a command waiting for a site that can never answer. So `part.json` names the part's version of
`site.part`, and commands check the parts on their machine first. `down` finds parts by their locks and stops them by signals, so it
works on any release. A refusal also counts as a sign of life, or a copy of a running old site would pass for the only one.

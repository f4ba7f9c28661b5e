# Admitting processes by memory

**Problem.** Five nodes of 128 MiB took sixty processes of 32 MiB, and `status` called the site healthy. On a real machine the kernel
then kills something, perhaps the node, whose processes move on and overfill the next.

| Option | Verdict |
|---|---|
| Add up `--memory` | It is a limit, 8 GiB by default. A node that carries 133 planners would take one |
| A second option, the memory that a process asks for | Nobody sets it before the first outage, and it is wrong after the next release of the program |
| Refuse at `run` | A fleet is half started when the first node fills, and its size is not known until some of it has loaded |
| Go by what processes hold, and let the rest wait | Chosen |

A process is weighed only once it runs. So a new one is counted as the largest of its fleet for 10 s, and the first of a fleet as an eighth of the
node. One that grows later than that defeats any admission. Since a process can stop at a checkpoint and lose nothing, the youngest then does.

**Wrong at first.**

- We kept a fifth of each of five nodes free. That was 24 MiB, and a process of 31 MiB does not arrive in fifths. After a node's loss, two of the ten
  processes that had been there first waited, behind five that came later. The reserve is now at least one more of the process that is starting, and an
  older process takes a younger one's place.
- Age was running time. A process that waits does not age, and is known only as of its last checkpoint, so two could take each other's place for ever.
  It is now the wall time of the first checkpoint, which never changes.

With both, the ten ran throughout, and no node held more than it had.

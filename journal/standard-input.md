# Standard input after its command has gone

**Problem.** The command fed a process whatever its own input held next. After a crash, `resume` with no input
ended the stream early, and `resume < FILE` sent the file's start a second time. Both exited with 0. `--detach`
dropped a redirected input.

| Option | Verdict |
|---|---|
| Remember the file's path, and open it again | It may have changed, and `resume` may be given on another machine |
| Seek to the offset that the process has reached | Right for the same file, silently wrong for any other, and no help for a pipe |
| Read every input to its end before the start | `tail -f` never starts, nor does a command that inherits an idle pipe from ssh. `cat list \| while read` loses its list to the first `run` |
| **Store an input that is all there, without consuming it** | Chosen for files, and for pipes whose writer has finished, which `tee(2)` can copy |
| **Keep a digest of what was fed, and have a later command replay its input up to there** | Chosen for the rest. It is a CRC, whose whole state fits in the image and does not depend on where the pieces were cut |

With `--detach`, a pipe that is still being written gets a feeder in the background. Like a shell's `&`, it reads
only when the program does. Waiting a second for data and otherwise calling the input empty would have been
simpler, and wrong for any slow writer.

An input of no bytes proves nothing about being the same input, so a later command cannot end a stream that way
unless it is given `--rest`.

The limit of 256 MiB for a stored input was not measured. A node holds it in memory, and a larger file works as a pipe does.

# Ctrl-C did nothing to the command of a paused process

**How it showed.** The command neither ended nor said anything.

**Cause.** It ignored the node's refusal of the signal.

**Fix.** It ends with the reason. A refused `SIGPIPE` is sent again at the next output.

**Test.** `test_ctrl_c_ends_the_command_of_a_paused_process`, which failed before.

**Cost.** None.

**Second reader.** Nobody has tried to break it.

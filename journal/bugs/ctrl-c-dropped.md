# Ctrl-C did nothing to the command of a paused process

**How it showed.** The command neither ended nor said anything.

**Found by.** The review of release 0.1.0.

**Cause.** It ignored the node's refusal of the signal.

**Fix.** It ends with the reason. A refused `SIGPIPE` is sent again at the next output.

**Test.** `test_ctrl_c_ends_the_command_of_a_paused_process`, which failed before.

**Cost.** None.

**Second reader.** Pressed Ctrl-C for a paused process, and the command ended with the reason. With the node frozen,
dead or down, three presses did not end the command within 12 s. The signal arrived once the site was back.

**A second fix.** A further Ctrl-C, once one has had no answer for a second, now ends the command and says so. The test is `test_a_second_ctrl_c_ends_the_command_while_its_node_is_down`.

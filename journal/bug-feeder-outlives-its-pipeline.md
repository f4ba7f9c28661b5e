# Closing the terminal of a detached `run` ended its input early

**How it showed.** After `zcat orders.gz | perdure run --detach`, Ctrl-C or a closed terminal killed `zcat`. The program was told that its input had ended, and exited with 0 on 2% of it.

**Found by.** A tester of the operator's tools.

**Cause.** The feeder had a session of its own, so it outlived the pipe's writer and passed the end on.

**Fix.** The feeder of a pipe stays in the pipeline's process group, with the signals as they were. It dies with the writer, and the process waits for its input.

**Test.** `test_a_signal_to_the_pipeline_does_not_end_a_detached_input`, which failed without the fix.

**Cost.** A writer that ignores the hang-up no longer feeds on, unless `perdure` does too: put the whole pipeline under `nohup`. A writer that dies alone still looks like the end, as in any pipeline.

**Failed attempts.** None.

**Second reader.** None yet.

# Closing the terminal of a detached `run` ended its input early

**How it showed.** After `zcat orders.gz | perdure run --detach`, Ctrl-C or a closed terminal killed `zcat`. The program was told that its input had ended, and exited with 0 on 2% of it.

**Found by.** A tester of the operator's tools.

**Cause.** The feeder had a session of its own, so it outlived the pipe's writer and passed the end on.

**Fix.** The feeder of a pipe stays in the pipeline's process group, with the signals as they were. A signal that comes before the writer's end kills it, and the process waits for its input.
Once the writer has finished, it leaves the job. One epoll set gives the order of the two.

**Test.** `test_a_signal_to_the_pipeline_does_not_end_a_detached_input` and `test_nor_does_it_take_the_rest_of_an_input_whose_writer_had_finished`, which each failed without the fix.

**Cost.** A writer that ignores the hang-up no longer feeds on, unless `perdure` does too: put the whole pipeline under `nohup`. A writer that dies alone still looks like the end, as in any pipeline.

**Failed attempts.** At first any such signal killed the feeder, which lost the tail of a pipeline that had ended well.

**Second reader.** Found that loss, with a pipeline under `script`, whose terminal closed as it ended.
That case passes now. After SIGINT, SIGHUP or SIGTERM to a pipeline whose writer still ran, none of seven programs was told that its input had ended.

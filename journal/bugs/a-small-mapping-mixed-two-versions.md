# A small private mapping mixed two versions

**How it showed.** The host moved one flag between the ends of a file of 512 KiB. About one mapping in a hundred had both flags.

**Found by.** It was a known issue of release 0.4.0.

**Cause.** A mapping of up to 1 MiB was one `read` on the server, which the host's writes can overlap.

**Fix.** The kernel asks for a steady read. A pinned server then reads the mapped bytes until four readings in a row agree, and gives `EAGAIN` after 128. Changes elsewhere in the file do not count.

**Test.** `Storage.ASteadyReadIsOfOneVersion`, `CopiedMapping.ThatIsSmallAsksForASteadyRead`, and `small-mapping-mixes-two-versions`.

**Cost.** A mapping of 512 KiB took 3.5 to 3.8 ms, against 3.3 to 3.8 ms, in three runs each on a busy machine. Bytes that never rest for four readings can no longer be mapped.

**Failed attempts.** [Checking it as a large one is](../remaining-losses.md#a-small-mapping-mixes-two-versions) made every mapping of a busy file fail.

**Still open.** Linux has no way to read a file at one instant while another program has it open for writing. Writes that are undone and repeated in step with four readings still pass. For the same reason a mapping of over 1 MiB still gives `EAGAIN` while any part of its file keeps changing (`busy-file-cannot-be-mapped`): only the file's times prove that such a copy is of one version, and to ignore them would trade an error for a possible wrong answer.

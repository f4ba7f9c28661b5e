# The audit wanted a dead, retired node to be a problem

**How it showed.** Seed 12084 broke `health`: parts were killed while node-3 retired, and `status` named every one but node-3.

**Found by.** The audit.

**Cause.** The audit's own. A retired node that does not answer is no problem, as the docs on monitoring say.

**Fix.** The audit excuses the one node that it has asked to retire, and only if `status` lists it as retired.

**Test.** The same seed made the same look, and passed. `call_a_dead_part_healthy` still fails a spoiled record.

**Cost.** None in the product.

**Second reader.** By reading, it is as strict. Two rare false reports remain: if only the coordinator knows of the retirement yet, and if all five nodes are
killed, when `site-down` lists nothing else.

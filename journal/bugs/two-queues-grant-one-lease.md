# The manual gave a lease's name the wrong scope

**How it showed.** Two processes both held "payroll" on one server, through two queues. The manual said "a name on a server".

**Found by.** An outside tester of the core, from a lead of a tester of the clients.

**Cause.** That sentence was too short. In release 0.3.0, `ops.h` says "A name belongs to the handle's object", and `lease.hpp` says the same. A right to one queue includes the leases on it.

**Fix.** The manual states the scope, and how to get a name for a whole server. The code is unchanged: one scope for all objects would stop programs that have a "leader" on each queue, and let the holder of one queue block another's.

**Test.** `test_a_leases_name_belongs_to_its_queue_or_to_the_server`. It passes on 0.3.0 too.

**Cost.** None.

**Failed attempts.** None.

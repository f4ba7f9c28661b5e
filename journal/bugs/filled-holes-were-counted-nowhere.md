# Holes that a program had filled were counted nowhere

**How it showed.** By reading. A program that tampers with its stub can map a shared file's memfd without the node's guard. Each page that it touches then takes memory, up to the file's size, until nobody has the file.

**Found by.** It was a stated limit of release 0.4.0.

**Cause.** The node counted and dropped only the pieces that it had loaded.

**Fix.** It also counts the memfd's blocks. When memory is short, it first punches out every piece that it has not loaded. So such a program gains nothing over one that reads the whole file.

**Test.** `LazyFiles.HolesThatAProgramHasFilledAreCountedAndAreDroppedFirst`.

**Cost.** One `fstat` for each such file at each of the node's ticks.

**Failed attempts.** None was built. The pages cannot be charged to the process, since it can unmap them before the node looks.

# The checker took a quick move for time down

**How it showed.** One of 80 moves, none of which took 300 ms, counted as time down. It set "back" to 17 s.

**Found by.** A lab run with one slow machine.

**Cause.** The checker sought the step that learnt of the resume by its stamp alone. The step before it had the same stamp, so the time lost seemed unknown.

**Fix.** It seeks the step that has both the stamp and the mark of a resume. What counts as a move is unchanged.

**Test.** `AMoveMayEndAStepInTheVeryInstantOfItsResume`.

# A name forged rows, and steered the terminal

**How it showed.** An account, file or journal with a line break in its name made a row of its own in a listing, and
its escapes reached the terminal.

**Cause.** Each command had to escape its own cells, and most did not.

**Fix.** Tables escape every cell, and errors their text. The controls from U+0080 to U+009F are escaped too.

**Test.** `test_a_name_makes_no_row_and_steers_no_terminal`, which failed before.

**Cost.** One more copy of each cell. Not measured.

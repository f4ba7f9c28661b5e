# A name forged rows, and steered the terminal

**How it showed.** An account, file or journal with a line break in its name made a row of its own in a listing, and
its escapes reached the terminal.

**Found by.** The review of release 0.1.0.

**Cause.** Each command had to escape its own cells, and most did not.

**Fix.** Tables escape every cell, and errors their text. The controls from U+0080 to U+009F are escaped too.

**Test.** `test_a_name_makes_no_row_and_steers_no_terminal`, which failed before.

**Cost.** One more copy of each cell. Not measured.

**Second reader.** Put a line break and escapes into the names of a program, a journal and a locked file, and into a
memo. Tables, `inspect` and `events` escaped them. JSON, which `journal --into` also prints, left U+009B as it was. It now escapes those
controls and DEL: `test_json_steers_no_terminal`, which failed before.

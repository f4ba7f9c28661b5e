# An empty or mistyped value stood for something else

**How it showed.** `--keep-journals KiB`, as from an unset variable, dropped a journal. `--mount /job=storage-0:`
mounted the whole server. An empty `PERDURE_DIR` meant the personal site, and `run --dir` with a typing error made a
new site and ran the program there.

**Found by.** The review of release 0.1.0.

**Cause.** The check of numbers let any word through for the sake of `all`, and the parser read a bare unit as 0. The
others took a missing value for the default.

**Fix.** Only `all` passes as a word. The others are refused. Only `up` makes a site at a `--dir`.

**Test.** `tests/e2e/test_options.py`. Three of its tests failed before.

**Cost.** A script that had `run --dir` make its site now needs `up` first, or `PERDURE_DIR`.

**Second reader.** Gave about 50 empty, blank, huge or zero-led values. None stood for another value, except that
`--parallel=` passes as `--parallel`.

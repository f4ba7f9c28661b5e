# `~` in site.toml made a folder of that name

**How it showed.** With `dir = "~/data"` or `"$HOME/data"`, the site kept its data in a new folder that was really named `~` or `$HOME`, beside site.toml.

**Cause.** Every path in the file is relative to it, and nothing looked at its first character.

**Fix.** `key`, `dir`, `trace_socket`, `[roots]` and `file:` URLs are refused, with the line, if they begin with `~` or have a name that begins with `$`.
They are not expanded, since the site's user, root under `sudo` and an operator all read one file and have different homes. A folder that already
has such a name is used, so a site that an earlier release made that way carries on.

**Test.** `SiteFile.EachMistakeIsNamedWithItsLine`, and `SiteFile.AFolderThatAnEarlierReleaseNamedWithATildeIsStillUsed`.

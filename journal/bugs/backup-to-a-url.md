# A backup to a URL stayed on the machine

**How it showed.** `perdure backup s3://bucket/site` gave 0. The backup was in a local folder named `s3:`.

**Cause.** That is a valid relative path, and the command makes missing folders.

**Fix.** Every option that names a folder or file to write, `PERDURE_DIR` and the paths in site.toml refuse a first name with a colon, unless that follows a digit and precedes just two, as in a time (`site/config/local_path.h`).
The options also refuse `-`, and a `~` that no shell has expanded. A leading `./` gives such a name anyway.

**Test.** `tests/e2e/test_local_paths.py` and `LocalPath.*`.

**Cost.** A script that names such a local folder on purpose must add `./`. `nas1:22` still passes for a local name.

**Second reader.** `10.0.0.1:9000/bucket`, `nas01:2027-backups` and `\\nas\share` each made a local folder and gave 0. The first rule took any colon between digits for a time. All three are refused now.

"""No command writes to a local folder that is named like a URL."""

from conftest import Site


def test_no_command_takes_a_url_for_a_local_path(empty_site: Site) -> None:
    site, url = empty_site, "s3://bucket/site"
    commands = [["backup", url], ["backup", "--verify", url], ["restore", url],
                ["server", "back-up", "ledger-0", url], ["key", "viewer", url],
                ["journal", "--into", url], ["core", "job", "--output", url],
                ["storage", "get", "/plan", url], ["up", "--dir", url], ["up", "--site", url]]

    for command in commands:
        done = site.run(*command, check=False)
        assert done.returncode == 2 and "looks like a URL" in done.stderr, command
    done = site.run("up", check=False, env={**site.env, "PERDURE_DIR": url})
    assert done.returncode == 1 and "PERDURE_DIR: it looks like a URL" in done.stderr

    assert not (site.work / "s3:").exists()

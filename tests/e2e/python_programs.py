"""Starts Python programs that use the `perdure` package."""

from conftest import BUILD

GRANTS = ["--grant", "queue-0", "--grant", "ledger-0"]


def start_python(site, name, script, *options):
    """The package goes on a mount, since a process may have no right to read this checkout."""
    site.run("storage", "mkdir", "perdure")
    for file in (BUILD / "python" / "perdure").glob("*.*"):
        site.run("storage", "put", file, "perdure/")
    site.run("storage", "put", script)
    pace = () if "--checkpoint-every" in options else ("--checkpoint-every", 0.5)
    site.run("run", "--detach", "--name", name, "--mount", "/app=storage-0", *GRANTS, *options,
             *pace, "--", "/usr/bin/python3", f"/app/{script.name}")

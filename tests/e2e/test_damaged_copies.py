"""Damage in every copy of a replicated server costs only what none of them has."""

from pathlib import Path

from conftest import eventually


def test_a_block_that_every_copy_has_lost_fails_only_its_file(empty_site):
    site = empty_site.up(nodes=4, queue=0, ledger=0, replicated=True)
    for name in "ab":
        site.run("storage", "put", "-", name, input=name * 100_000)

    def current_copies():
        server = site.parts()["storage-0"]["replicated"]
        states = [(copy["state"], copy["records"]) for copy in server["copies"]]
        return states == [("whole", server["records"])] * 4 and server["copies"]
    folders = [Path(copy["dir"]) for copy in eventually(current_copies)]
    site.run("down")
    for place, folder in enumerate(folders, 1):
        for path in (folder / "objects").iterdir():
            with path.open("r+b") as file:
                file.seek(4096 if file.read(1) == b"a" else 4096 * place)
                file.write(b"rotten")
    site.up()

    assert "no other copy has it" in site.refusal("storage", "cat", "a")
    assert site.run("storage", "cat", "b").stdout == "b" * 100_000
    eventually(lambda: "damaged in every copy" in site.run("status").stdout)

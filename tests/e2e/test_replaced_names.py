"""Every replica of the name service is replaced under a running site."""

import re
import tomllib

from conftest import eventually
from databases import SPARE_MACHINE
from signalled_programs import last_words, start


def test_nodes_and_servers_turn_to_the_new_replica(lone) -> None:
    start(lone, """
jobs.enqueue("tour")
hold()
print(jobs.dequeue().body)
""")
    lone.run("down", "--only", "names-0")
    file = lone.dir / "site.toml"
    text = re.sub(r'"names-0",?', "", file.read_text())
    # The site has no etcd, so those ports of its own are free.
    port = tomllib.loads(text)["machine"][0]["port"] + 1
    spare = SPARE_MACHINE.replace("[]", '["names-1"]').replace("port = 1", f"port = {port}")
    file.write_text(text + spare)
    lone.kill("queue-0")
    lone.run("up")

    lone.run("kill", "--signal", "USR1", "program")

    assert last_words(lone) == "b'tour'"
    eventually(lambda: not lone.json("status")["problems"])

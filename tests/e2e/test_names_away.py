"""A server that starts while the name service is away. tests/call_sim has the timing."""

from conftest import eventually


def test_nodes_hear_from_a_server_that_no_names_replica_answers(lone):
    lone.run("run", "--detach", "--name", "w", "--mount", "/d=storage-0", "--", "bash", "-c",
             "while :; do echo x >/d/file; echo wrote; sleep 0.1; done")
    lone.wait_for_lines("w", 1)
    lone.kill("names-0", "storage-0")

    lone.run("up", "--only", "storage-0", "--no-wait")

    eventually(lambda: "waiting for the name service" in lone.run("inspect", "w").stdout,
               "the server's signal")
    lone.run("up")
    lone.wait_for_lines("w", lone.run("logs", "w").stdout.count("\n") + 2)

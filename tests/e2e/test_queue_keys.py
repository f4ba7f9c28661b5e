"""`perdure queue` with keys, and with long lists."""


def test_a_keyed_enqueue_is_not_repeated_after_a_crash(site):
    enqueue = ["queue", "enqueue", "jobs", "--key", "order-1"]
    first = site.run(*enqueue, "north").stdout
    batch = ["queue", "enqueue", "jobs", "--key", "night", "--lines", "-"]
    ids = site.run(*batch, input="east\r\nwest\n").stdout
    assert site.run("queue", "dequeue", "jobs").stdout == "north"
    site.kill()
    site.run("up")

    repeat = site.run(*enqueue, "north")
    assert repeat.stdout == first and "nothing was added" in repeat.stderr
    assert site.run(*batch, input="east\nwest\n").stdout == ids == "2\n3\n"
    assert "with another body" in site.refusal(*enqueue, "south")
    assert "at most 1000" in site.refusal(*batch, input="x\n" * 1001)
    assert site.json("queue", "length", "jobs") == {"waiting": 2, "taken": 0}
    assert site.json("queue", "result", "jobs", "order-1") == {
        "id": 1, "state": "dequeued", "count": 1, "unfinished": 0}
    assert "message 3 has no result: its state is waiting" in site.refusal(
        "queue", "result", "jobs", "night", "--index", 1, "--wait", "100ms")
    assert "no such key" in site.refusal("queue", "result", "jobs", "night", "--client", "shop")


def test_a_queue_says_how_long_it_keeps_keys(lone):
    assert "86400 s" in lone.run("queue", "keep", "jobs").stdout
    lone.run("queue", "keep", "jobs", "--for", "2h")

    shown = lone.run("queue", "keep", "jobs", "--space-mib", 5).stdout

    assert "7200 s" in shown and "5 MiB" in shown


def test_a_long_list_keeps_its_order(lone):
    lines = [f"job {number}" for number in range(3000)]

    ids = lone.run("queue", "enqueue", "jobs", "--lines", "-", input="\n".join(lines)).stdout

    assert ids.split() == [str(number + 1) for number in range(3000)]
    rows = lone.query("queue-0", "SELECT body FROM messages ORDER BY id")
    assert [body.decode() for body, in rows] == lines

"""A Redis at its `maxmemory` is freed by dequeues."""

import subprocess

from conftest import eventually

BODY = "x" * 100_000


def test_a_full_redis_holds_enqueues_and_is_freed_by_dequeues(empty_site, redis):
    def ask_redis(*words):
        return subprocess.run(["redis-cli", "-h", "127.0.0.1", "-p", redis.address.split(":")[1],
                               "-a", redis.password, *words],
                              check=True, capture_output=True, text=True).stdout

    site = empty_site.up(redis=redis.url)
    for _ in range(20):
        site.run("queue", "enqueue", "jobs", BODY)
    used = int(ask_redis("INFO", "memory").split("used_memory:")[1].split()[0])
    ask_redis("CONFIG", "SET", "maxmemory", str(used - 1_000_000))
    assert BODY in site.run("queue", "dequeue", "jobs").stdout
    eventually(lambda: "is full" in site.run("status", check=False).stdout, "a report")
    site.run("down", "--only", "queue-0")
    site.run("up")

    with site.start("queue", "enqueue", "jobs", "last") as sender:
        assert "waiting for queue-0" in sender.stderr.readline()
        for _ in range(19):
            assert BODY in site.run("queue", "dequeue", "jobs").stdout
        assert sender.wait() == 0
    assert site.run("queue", "dequeue", "jobs").stdout.strip() == "last"

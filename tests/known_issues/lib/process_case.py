"""What the cases of sleep, huge pages, shortcuts and memory admission share."""
import json
from replay_common import (
    PERDURE,
    parts,
    LIBRARY,
    kill,
    await_word,
    PYTHON,
    same,
    both,
    verdict,
    stdout,
    start,
    small_site,
    logs,
    finish,
    crash,
    build,
    TMP,
    MOUNT,
    FILES,
    CONTROL,
    C_HEAD,
    SITE,
    give_up,
    perdure,
    state,
    until,
)


def racks(nodes=4, memory_mib=None, servers=("--storage", 0, "--queue", 0, "--ledger", 0)):
    """A site of one node for each rack. Each node's processes may use `memory_mib`."""
    perdure("up", "--nodes", nodes, *servers)
    if memory_mib:
        perdure("down")
        text = (
            open(SITE + "/site.toml")
            .read()
            .replace('\ndir = "."', f'\ndir = "."\nmemory_mib = {memory_mib}')
        )
        open(SITE + "/site.toml", "w").write(text)
        perdure("up")


def events(name=""):
    return [
        line for line in perdure("events", "-n", 0, check=False).stdout.splitlines() if name in line
    ]


def await_sleep(name, limit=60):
    if not until(lambda: state(name).get("asleep"), limit):
        give_up(f"{name} never fell asleep: {state(name)}")


def needs_huge_pages():
    if "[madvise]" not in open("/sys/kernel/mm/transparent_hugepage/enabled").read():
        give_up("transparent huge pages are not set to madvise")


# It fills a heap of so many MiB, and checks all of it at each SIGUSR1.
IDLER = (
    C_HEAD
    + r"""
int main(int count, char **words) {
  size_t size = atol(words[1]) << 17;
  uint64_t *heap = malloc(size * 8);
  for (size_t i = 0; i < size; i++) heap[i] = i / 64 * 0x9E3779B97F4A7C15 + 1;
  sigset_t wanted; sigemptyset(&wanted); sigaddset(&wanted, SIGUSR1); sigprocmask(SIG_BLOCK, &wanted, 0);
  puts("ready"); fflush(stdout);
  for (int round = 1;; round++) {
    sigwaitinfo(&wanted, 0);
    for (size_t i = 0; i < size; i++) if (heap[i] != i / 64 * 0x9E3779B97F4A7C15 + 1) return puts("BAD"), 1;
    printf("checked %d\n", round); fflush(stdout);
  }
}"""
)


def processes():
    return json.loads(perdure("ps", "--json", check=False).stdout or "{}").get("processes", [])

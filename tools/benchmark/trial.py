"""Flips switches inside one steady run of the lab, and profiles its slow moments.
Arguments: the lab, scale, processes, rounds, cores to profile, and then the ways."""
import bisect, collections, ctypes, glob, json, mmap, os, random, statistics, struct, subprocess, sys, time
lab, scale, count, rounds, cpus, *WAYS = sys.argv[1:]
count, rounds, PHASE = int(count), int(rounds), 1.7
STAGES = "gate write read commit wal flush batch late".split()
libc = ctypes.CDLL(None)
open("/dev/shm/trial", "wb").write(bytes(16384))
page = memoryview(mmap.mmap(os.open("/dev/shm/trial", os.O_RDWR), 16384)).cast("q")
open("/dev/shm/trial.toml", "w").write(f"""[scale.five]
racks = 5
machines = 5
processes = 665
servers = {{ storage = 17, queue = 10, ledger = 7 }}
[scenario.trial]
warm_s = 2
measure_s = {int(9 + (PHASE + 0.03) * rounds * len(WAYS))}
""")
subprocess.run("rm -rf /dev/shm/trial-out", shell=True)
lab = subprocess.Popen([lab, "run", "/dev/shm/trial.toml", "--scale", scale, "--scenario", "trial", "--seed", str(random.randrange(10**6)), "--out", "/dev/shm/trial-out"], stdout=subprocess.PIPE, stderr=open("/dev/shm/trial.err", "w"), text=True)
def ours():
    kids = collections.defaultdict(list)
    for path in glob.glob("/proc/[0-9]*/stat"):
        try: kids[int(open(path).read().rsplit(")", 1)[1].split()[1])].append(int(path.split("/")[2]))
        except OSError: pass
    found, programs, hosts, nodes = [lab.pid], [], [], []
    for pid in found:
        found += kids[pid]
        try:
            words = open(f"/proc/{pid}/cmdline", "rb").read()
            if os.sched_getscheduler(pid) == os.SCHED_BATCH: programs.append(pid)
            elif b"\0serve\0copies\0" in words: hosts.append(pid)
            elif b"\0node\0--name" in words: nodes.append(pid)
        except OSError: pass
    return programs, hosts, nodes
def attr(pid, policy, nice, slice_ns): libc.syscall(314, pid, struct.pack("IIQiIQQQ", 48, policy, 0, nice, 0, slice_ns, 0, 0), 0)
def turn(way):
    way = way.split("+")
    page[0] = 1000 if "1ms" in way else 2000 if "2ms" in way else 0
    page[1], page[2] = int("hasty" in way), 4 * ("lax" in way); page[3] = int("pause" in way)
    for pid in programs: attr(pid, os.SCHED_OTHER if "other" in way else os.SCHED_IDLE if "idle" in way else os.SCHED_BATCH, 19 * ("nice" in way), 100000 * ("other" in way or "slice" in way))
    page[4] = int("any" in way)
    for pid in nodes + hosts: libc.syscall(314, pid, struct.pack("IIQiIQQQ", 48, 0, 1, -20 if "n20" in way else -15, 0, 3000000 if "s3" in way else 700000 if "s.7" in way else 100000, 0, 0), 0)
    for pids, name in ((nodes, "node0"), (hosts, "host0")):
        for pid in pids: open(f"/proc/{pid}/autogroup", "w").write("0" if name in way else "-10")
def busy():
    lines = [l.split() for l in open("/proc/stat") if l[:3] == "cpu" and l[3] != " "]
    low, high = map(int, cpus.split("-")); lines = [list(map(int, l[1:9])) for l in lines[low:high + 1]]
    return sum(sum(t) - t[3] - t[4] - t[7] for t in lines), sum(t[7] for t in lines), *(sum(int(open(f"/proc/{pid}/schedstat").read().split()[i]) for pid in pids) / 1e7 / len(pids) for pids, i in ((nodes, 0), (nodes, 1), (hosts, 1)))
while len(ours()[0]) < count and lab.poll() is None: time.sleep(1)
time.sleep(6)
programs, hosts, nodes = ours()
perf = subprocess.Popen(f"exec perf record -q -B -N -C {cpus} -F 199 -e cpu-clock -k realtime -o /dev/shm/trial.perf", shell=True, stderr=subprocess.DEVNULL)
time.sleep(2)
phases, counts = [], collections.defaultdict(lambda: [0] * 1024)
for _ in range(rounds):
    for way in random.sample(WAYS, len(WAYS)):
        try: turn(way)
        except OSError: break
        time.sleep(0.15); began, ticks, before = time.time_ns(), busy(), page[64:1088].tolist(); time.sleep(PHASE - 0.15)
        took = time.time_ns() - began
        counts[way] = [c + b - a for c, a, b in zip(counts[way], before, page[64:1088].tolist())]
        phases.append((began, began + took, way, [(b - a) * 1e7 / took for a, b in zip(ticks, busy())], []))
perf.send_signal(2); perf.wait()
out = lab.communicate()[0]
if lab.returncode: print(open("/dev/shm/trial.err").read()[-300:])
starts, BIN = [phase[0] for phase in phases], 25_000_000
bins = collections.defaultdict(list)
for line in open("/dev/shm/trial-calls"):
    due, took = map(int, line.split()); phase = phases[bisect.bisect(starts, due) - 1]
    if phase[0] <= due < phase[1]: phase[4].append(took / 1e6); bins[due // BIN].append(took / 1e6)
def quantile(buckets, share):
    left = sum(buckets) * share
    for index, number in enumerate(buckets):
        left -= number
        if left <= 0: return 0.016 * 2 ** ((index + 0.5) / 4)
print(len(programs), len(hosts), len(nodes), "steal %.2f" % statistics.mean(p[3][1] for p in phases), "| way p50 p99(median min max) cores rounds/s late/s syncs/s", *STAGES[:6], "ms/s: loop runs, waits; host waits")
for way in WAYS:
    mine = [(sorted(p[4]), p[3][0]) for p in phases if p[2] == way and p[4]]
    tails, c = [c[len(c) * 99 // 100] for c, _ in mine], [counts[way][64 * i:64 * i + 64] for i in range(8)]
    print(way, "%.1f %.1f %.0f %.0f %.2f" % (statistics.mean(c[len(c) // 2] for c, _ in mine), statistics.median(tails), min(tails), max(tails), statistics.mean(b for _, b in mine)),
          *(round(sum(c[i]) / len(nodes) / len(mine) / (PHASE - 0.15)) for i in (3, 7, 4)), *("%.2g/%.0f" % (quantile(b, 0.5), quantile(b, 0.99)) for b in c[:6]), *("%.0f" % (1000 * statistics.mean(p[3][i] for p in phases if p[2] == way)) for i in (2, 3, 4)))
means = {b: statistics.mean(v) for b, v in bins.items()}
usual = statistics.median(means.values()); slow = {b for b in means if means[b] > 2.5 * usual}
print("slow", len(slow), "of", len(means), *["%.1f:%.0f" % ((b - min(means)) / 40, max(bins[b])) for b in sorted(slow) if not slow & {b - 1, b - 2, b - 3}][:30])
tally = [[collections.Counter(), collections.Counter()] for _ in range(2)]
for line in subprocess.run("perf script -i /dev/shm/trial.perf -F comm,time,ip,sym --no-demangle", shell=True, capture_output=True, text=True, errors="replace").stdout.splitlines():
    try:
        head, rest = line.split(": ", 1); comm, when = head.rsplit(None, 1); b = int(float(when) * 1e9) // BIN
    except ValueError: continue
    if b in means:
        comm = "".join(ch for ch in comm.strip() if not ch.isdigit())[:14]
        tally[0][b in slow][comm] += 1; tally[1][b in slow][comm[:7] + ":" + rest.split()[-1][:24]] += 1
for calm, busy_ in tally:
    rate = lambda key: (calm[key] / 4.975 / (len(means) - len(slow)), busy_[key] / 4.975 / max(len(slow), 1))
    keys = sorted(calm | busy_, key=lambda key: -abs(rate(key)[1] - rate(key)[0]) if calm is tally[1][0] else -max(rate(key)))
    print(*("%s %.2f>%.2f;" % (key, *rate(key)) for key in keys[:16]), "all %.1f>%.1f" % tuple(map(sum, zip(*map(rate, keys)))) if keys else "")
r = json.loads(out.splitlines()[-1])
print(*(r[k] for k in "verdict cpu_us_per_call servers_cpu_us_per_call sleeps_per_call packets_per_call node_mb_per_s false_timeouts".split()))

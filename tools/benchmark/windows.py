"""Runs a short site-restart, and says what the machine did in its bad windows. An experiment."""
import collections, json, os, random, re, struct, subprocess, sys, time
C = collections.Counter
out = "/dev/shm/restart/w" if os.environ.get("LOCAL") else "/mnt/lab/w"
scale = "racks = 5\nmachines = 5\nprocesses = 665\nservers = { storage = 17, queue = 10, ledger = 7 }" if os.environ.get("LOCAL") else \
  "racks = 10\nmachines = 20\nprocesses = 2660\nservers = { storage = 66, queue = 40, ledger = 27 }"
open("/tmp/restart-w.toml", "w").write('[scenario.w]\nwarm_s = 20\nsteps = [{ at_s = 0, do = "power_cut", what = "site" },'
  '{ at_s = 3, do = "power_on", what = "site" }]\n[scale.b]\n' + scale + "\n")
seed = random.randrange(30000); t0 = time.time()
perf = subprocess.Popen("exec perf record -q -a -e cpu-clock -F 97 -k CLOCK_MONOTONIC -o /tmp/restart-w.perf --no-buildid >/dev/null 2>&1", shell=True)
shift = time.time() - time.monotonic()
lab = subprocess.Popen(f"rm -rf {out}; exec timeout 200 build/bin/perdure-lab run /tmp/restart-w.toml --scale b --scenario w "
  f"--seed {seed} --out {out} > /tmp/restart-w.log 2>&1", shell=True)
P = 250_000_000; st = {}
while lab.poll() is None:
    n = time.time_ns() // P + 1
    time.sleep(max(0, n * P - time.time_ns()) / 1e9)
    w = open("/proc/stat").readline().split(); v = dict(l.split() for l in open("/proc/vmstat"))
    st[n] = dict(idle=(int(w[4]) + int(w[5])) / 25, steal=int(w[8]) / 25, shmMB=int(v["nr_shmem"]) / 64, kflt=int(v["pgfault"]) / 250)
perf.terminate(); perf.wait(); t1 = time.time()
script = subprocess.Popen("perf script -i /tmp/restart-w.perf -F comm,time > /tmp/restart-w.txt 2>/dev/null", shell=True)
last = open("/tmp/restart-w.log").read().splitlines()[-1]
try: f = json.loads(last)
except ValueError: sys.exit(last[-500:])
def g(x): return "%.3g" % x if isinstance(x, float) and abs(x) < 999 else "%d" % x if isinstance(x, float) else str(x)
print(seed, f["verdict"], "lab%ds" % (t1 - t0), *[k[:4] + "=" + g(f["resume"].get(k)) for k in ("restored_s", "caught_up_s", "ready_s", "probed_s")],
      *[k + "=" + g(f.get(k)) for k in ("resume_s", "call_p50_ms", "call_p99_ms", "cpu_us_per_call")], "shmGB", g(max(s["shmMB"] for s in st.values()) / 4096))
r = json.load(open(out + "/run.json")); a, b, z, end = r["steady"]["from"], r["steady"]["until"], r["resume_from"], r["load"]["until"]
d = b"".join(open(out + "/trace/" + n, "rb").read()[8:] for n in os.listdir(out + "/trace") if n.endswith(".bin")); p = 0; pend = {}; lat = {}
while p < len(d):
    k, life, m, size, t = struct.unpack_from("<IIIIq", d, p); p += 24
    if k == 1 and size >= 72:
        no, ni = struct.unpack_from("<HH", d, p + 12); run, = struct.unpack_from("<q", d, p + 24); q = p + 72
        for _ in range(no):
            due = pend.pop((life, struct.unpack_from("<I", d, q)[0]), 0); q += 32
            if due: lat.setdefault(due // P, []).append((t - due) / 1e6)
        for _ in range(ni):
            c, op, flags = struct.unpack_from("<IBB", d, q); due, = struct.unpack_from("<q", d, q + 48); q += 56
            if flags & 1 and op not in (10, 17): pend[life, c] = t - (run - due)
    p += (size + 7) // 8 * 8
def at(v, f): return sorted(v)[int((len(v) - 1) * f)] if v else 0
script.wait(); cpu = collections.defaultdict(C); rush = collections.defaultdict(C)
back = f["resume"].get("probed_s") or 2
for l in open("/tmp/restart-w.txt", errors="replace"):
    name, t = l.strip().rsplit(None, 1); t = float(t[:-1]) + shift
    name = re.sub(r"perdure-?(?=.)|[\d:/]+", "", name)[:10]
    cpu[int(t * 4)][name] += 4 / 97
    if 0 <= t - z / 1e9 < back: rush[int((t - z / 1e9) * 10)][name] += 1 / 97
def mean(ws):
    s = C()
    for n in ws:
        s.update(cpu[n])
        if n in st and n + 1 in st: s.update({k: st[n + 1][k] - st[n][k] for k in st[n]})
    s.pop("swapper", 0)
    return C({k: v / len(ws) for k, v in s.items()})
def show(items): return " ".join("%s=%.1f" % x for x in items)
print("steady", show(mean(range(a // P + 4, b // P - 4)).most_common(17)))
print("rush core-s", show(sum(rush.values(), C()).most_common(13)))
print("rush busy/.1s", *["%d" % (10 * (sum(rush[n].values()) - rush[n]["swapper"])) for n in sorted(rush)])
after = range(int(z + back * 1e9) // P + 1, min(end // P - 1, z // P + 136))
secs = [after[i:i + 4] for i in range(0, len(after), 4)]
print("p99", *["%d" % max(at(lat.get(n), .99) for n in s) for s in secs])
print("p50", *["%d" % max(at(lat.get(n), .5) for n in s) for s in secs])
for k, u in (("idle", 1), ("steal", .1), ("shmMB", 100)): print(k + "/%g" % u, *["%d" % (mean(s)[k] / u) for s in secs])
order = sorted(after, key=lambda n: at(lat.get(n), .99)); good = mean(order[:len(order) // 2])
for n in order[:-6:-1]:
    m = mean([n]); m.subtract(good)
    print("@%.1f p99=%d" % ((n * P - z) / 1e9, at(lat.get(n), .99)), show(m.most_common(5)))

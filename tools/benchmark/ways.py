"""Restarts a site several times, with other switches each time, and flips more between. An experiment."""
import collections, glob, os, random, re, signal, struct, subprocess, sys, time
out = "/mnt/lab/w"; N = 2660
RESTARTS = {"base": {}, "idle": {0: 1}, "rnice": {2: 10}, "3thr": {3: 3}, "strict": {4: 1}, "idle+any": {0: 1, 1: 2}}
WAYS = {"base": {}, "idle": {0: 1}, "idle+any": {0: 1, 1: 1}, "bulk0": {7: 1}, "idle+bulk0": {0: 1, 7: 1}, "all": {0: 1, 1: 1, 7: 1}}
order = random.sample(list(RESTARTS), len(RESTARTS))
steps = "".join('{at_s=%d,do="power_cut",what="site"},{at_s=%d,do="power_on",what="site"},' % (13 * i, 13 * i + 1) for i in range(len(order)))
open("/tmp/w.toml", "w").write("[scenario.w]\nwarm_s = 11\nsteps = [" + steps + "]\n[scale.b]\nracks = 10\nmachines = 20\n"
  "processes = 2660\nservers = { storage = 66, queue = 40, ledger = 27 }\n")
knobs = os.open("/dev/shm/perdure-knobs", os.O_RDWR | os.O_CREAT); os.ftruncate(knobs, 4096); bulk = []
def flip(way):
    os.pwrite(knobs, bytes(way.get(i, 0) for i in range(16)), 0)
    for t in bulk:
        try: os.setpriority(os.PRIO_PROCESS, t, 0 if way.get(7) else -15)
        except OSError: pass
def read(f):
    try: return open(f).read()
    except OSError: return ""
def stat(): w = read("/proc/stat").split(); return int(w[4]) + int(w[5]), int(w[8])
flip({}); open("/tmp/w.log", "w"); shift = time.time() - time.monotonic()
lab = subprocess.Popen(f"rm -rf {out}; exec build/bin/perdure-lab run /tmp/w.toml --scale b --scenario w "
  f"--seed {random.randrange(30000)} --out {out} > /tmp/w.log 2>&1", shell=True)
def await_line(word, count):
    while len(re.findall(word, read("/tmp/w.log"))) < count:
        if lab.poll() is not None: sys.exit(read("/tmp/w.log")[-1500:])
        time.sleep(.02)
phases = []; cuts = []
for i, name in enumerate(order):
    await_line("power.cut", i + 1); bulk = []; flip(RESTARTS[name]); cuts.append(time.time_ns())
    if name == "base": perf = subprocess.Popen("exec perf record -q -a -e cpu-clock -F 499 -k CLOCK_MONOTONIC -o /tmp/w.perf --no-buildid >/dev/null 2>&1", shell=True)
    await_line("power.on", i + 1); on = time.time(); time.sleep(3)
    if name == "base": perf.terminate()
    if i == len(order) - 1: break
    bulk = [int(t.split("/")[4]) for p in glob.glob("/proc/[0-9]*") if read(p + "/comm") == "perdure\n"
            for t in glob.glob(p + "/task/*") if read(t + "/comm").strip() in ("checkpoint", "blob-build")]
    for way in random.sample(list(WAYS), len(WAYS)):
        flip(WAYS[way]); time.sleep(.35); a, s = time.time_ns(), stat(); time.sleep(.8); b, e = time.time_ns(), stat()
        if len(re.findall("power.cut", read("/tmp/w.log"))) == i + 1: phases.append((way, a, b, (e[0] - s[0]) / 80, (e[1] - s[1]) / 80))
lab.terminate(); lab.wait()
import bisect
starts = [p[1] for p in phases]; lat = [[] for _ in phases]; marks = [collections.defaultdict(list) for _ in cuts]
for file in glob.glob(out + "/trace/*.bin"):
  d = open(file, "rb").read(); p = 8; pend = {}; probes = set()
  while p + 70000 < len(d):
    k, life, m, size, t = struct.unpack_from("<IIIIq", d, p); p += 24
    if t > cuts[0]:
      mark = marks[bisect.bisect(cuts, t) - 1]
      if k == 0: mark["open"].append(t)
      if k == 1 and size >= 72:
        fl, no, ni, run = struct.unpack_from("<2xH8xHH8xq", d, p); q = p + 72
        if fl & 2: mark["up"].append(t)
        if fl & 4: mark["back"].append(t)
        for _ in range(no):
            due = pend.pop((life, struct.unpack_from("<I", d, q)[0]), 0); q += 32
            if due == 1: mark["back"].append(t)
            n = bisect.bisect(starts, due) - 1
            if n >= 0 and due < phases[n][2]: lat[n].append((t - due) / 1e6)
        for _ in range(ni):
            c, op, flags, due = struct.unpack_from("<IBB42xq", d, q); q += 56
            if op == 16: pend[life, c] = 1
            elif flags & 1 and op not in (10, 17): pend[life, c] = t - (run - due)
    p += (size + 7) // 8 * 8
def at(v, f): return sorted(v)[int((len(v) - 1) * f)] if v else 0
for way in WAYS:
    own = [n for n, p in enumerate(phases) if p[0] == way]
    print(way, "p50 %.1f p99" % at([at(lat[n], .5) for n in own], .5), *sorted(round(at(lat[n], .99)) for n in own),
          "idle %.1f st %.1f" % (at([phases[n][3] for n in own], .5), at([phases[n][4] for n in own], .5)))
print("from first restore, cs: restored; up 10% 50% 100%; back")
for name in RESTARTS:
    m = marks[order.index(name)]; z = at(m["open"], 0)
    print(name, *["%d" % ((at(m[k], f) - z) / 1e7) for k, f in (("open", 1), ("up", .1), ("up", .5), ("up", 1), ("back", 1))])
z = at(marks[order.index("base")]["open"], 0) / 1e9 - shift
turn = len(read("/tmp/turn")); open("/tmp/turn", "a").write("x")
comms, a, b = [("restore", -1, 1.4), ("perdure-guest", -1, 1.4), ("perdure", 0, 1.4), ("", -.25, 0), ("loop,promote,page", -1, 1.4), ("", 1.05, 1.4)][turn % 6]
text = subprocess.getoutput(f"perf report -i /tmp/w.perf --stdio -q -n --time {z + a:.3f},{z + b:.3f} --sort {'sym --comms ' + comms if comms else 'comm,sym'} 2>/dev/null")
rows = [l.split(None, 2)[1:] for l in text.splitlines() if l.strip()]
print(comms, a, "core-ms", 2 * sum(int(n) for n, s in rows), "unnamed", 2 * sum(int(n) for n, s in rows if "0x0" in s),
      " ".join("%s=%d" % (re.sub(r"perdure::|\[.\]| ", "", s.split("   -")[0])[:30], 2 * int(n)) for n, s in rows)[:1350])

"""Runs the lab's steady load, and gives latency and busy cores for each way of waking programs."""
import json, random, struct, subprocess, sys, time
out = "/dev/shm/ways"
open("/tmp/ways.toml", "w").write("[scenario.ways]\nwarm_s = 8\nmeasure_s = 52\n[scale.b]\nracks = 10\n"
  "machines = 20\nprocesses = 2660\nservers = { storage = 66, queue = 40, ledger = 27 }\n")
lab = subprocess.Popen(f"rm -rf {out}; build/bin/perdure-lab run /tmp/ways.toml --scale b --scenario ways "
  f"--seed {random.randrange(30000)} --out {out} > /tmp/ways.log 2>&1", shell=True)
P = 1_300_000_000
idle = {}
while lab.poll() is None:
    n = time.time_ns() // P + 1
    time.sleep(max(0, n * P - time.time_ns()) / 1e9)
    w = open("/proc/stat").readline().split()
    idle[n] = int(w[4]) + int(w[5])
print(open("/tmp/ways.log").read().splitlines()[-1][:620])
r = json.load(open(out + "/run.json")); a, b = r["steady"]["from"], r["steady"]["until"]
d = open(out + "/trace/0.bin", "rb").read(); p = 8; pend = {}; phases = {}
while p < len(d):
    k, life, m, size, t = struct.unpack_from("<IIIIq", d, p); p += 24
    if k == 1 and size >= 72:
        no, ni = struct.unpack_from("<HH", d, p + 12); run, = struct.unpack_from("<q", d, p + 24); q = p + 72
        for _ in range(no):
            due = pend.pop((life, struct.unpack_from("<I", d, q)[0]), 0); q += 32
            if a + P < due < b - P and due % P > 1e8: phases.setdefault(due // P, []).append((t - due) / 1e6)
        for _ in range(ni):
            c, op, flags = struct.unpack_from("<IBB", d, q); due, = struct.unpack_from("<q", d, q + 48); q += 56
            if flags & 1 and op not in (10, 17): pend[life, c] = t - (run - due)
    p += (size + 7) // 8 * 8
def at(v, f): return round(sorted(v)[int((len(v) - 1) * f)], 1)
for way in range(4):
    own = [n for n in phases if n % 4 == way]
    tails = [at(phases[n], .99) for n in own]
    print("way", way, "p50", at([at(phases[n], .5) for n in own], .5), "p99", at(tails, 0), at(tails, .5), at(tails, 1),
          "busy", at([32 - (idle[n + 1] - idle[n]) / 130 for n in own if n in idle and n + 1 in idle], .5))

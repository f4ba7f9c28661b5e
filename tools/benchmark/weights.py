"""Runs the lab, and flips ways of scheduling inside its steady phase. Arguments: scale, processes, scenario, rounds."""
import bisect, collections, ctypes, glob, json, os, random, struct, subprocess, sys, time
scale, count, scenario, rounds = sys.argv[1], int(sys.argv[2]), sys.argv[3], int(sys.argv[4])
WAYS = ["base", "round", "servers", "other", "nice", "servers other", "round servers other", "round servers other nice"]
PHASE = 2.5
libc = ctypes.CDLL(None)
knob = os.open("/dev/shm/trial", os.O_RDWR | os.O_CREAT, 0o644); os.pwrite(knob, b"\3", 0)
text = open("workloads/fenwick.toml").read().replace("warm_s = 30", f"warm_s = {int(20 + PHASE * rounds * len(WAYS))}").replace("at_s = 20,", "at_s = 5,")
open("/dev/shm/trial.toml", "w").write(text)
subprocess.run("rm -rf /dev/shm/trial-out", shell=True)
seed = random.randrange(10**6)
lab = subprocess.Popen(["build/bin/perdure-lab", "run", "/dev/shm/trial.toml", "--replicated", "--scale", scale, "--scenario", scenario, "--seed", str(seed), "--out", "/dev/shm/trial-out"], stdout=subprocess.PIPE, stderr=open("/dev/shm/trial.err", "w"), text=True)
def ours():
    kids = collections.defaultdict(list)
    for path in glob.glob("/proc/[0-9]*/stat"):
        try: kids[int(open(path).read().rsplit(")", 1)[1].split()[1])].append(int(path.split("/")[2]))
        except OSError: pass
    found, programs, servers = [lab.pid], [], []
    for pid in found:
        found += kids[pid]
        try:
            if os.sched_getscheduler(pid) == os.SCHED_BATCH: programs.append(pid)
            elif "\0serve\0copy\0" in open(f"/proc/{pid}/cmdline").read(): servers += map(int, os.listdir(f"/proc/{pid}/task"))
        except OSError: pass
    return programs, servers
def attr(pid, policy, nice, slice_ns): libc.syscall(314, pid, struct.pack("IIQiIQQQ", 48, policy, 0, nice, 0, slice_ns, 0, 0), 0)
def turn(way):
    os.pwrite(knob, b"\1" if "round" in way else b"\3", 0)
    for pid in programs: attr(pid, os.SCHED_OTHER if "other" in way else os.SCHED_BATCH, 5 * ("nice" in way), 100000 * ("other" in way))
    for pid in servers: libc.setpriority(0, pid, -10 * ("servers" in way))
def busy():
    ticks = list(map(int, open("/proc/stat").readline().split()[1:9])); return sum(ticks) - ticks[3] - ticks[4] - ticks[7], ticks[7]
while len(ours()[0]) < count and lab.poll() is None: time.sleep(2)
time.sleep(8)
programs, servers = ours()
phases = []
for _ in range(rounds):
    for way in random.sample(WAYS, len(WAYS)):
        if lab.poll() is not None: break
        turn(way); time.sleep(0.3); began, ticks = time.time_ns(), busy(); time.sleep(PHASE - 0.35)
        took = time.time_ns() - began
        phases.append((began, began + took, way, [(b - a) * 1e7 / took for a, b in zip(ticks, busy())], []))
turn("base")
out = lab.communicate()[0]
if lab.returncode: print(open("/dev/shm/trial.err").read()[-500:])
starts = [phase[0] for phase in phases]
for line in open("/dev/shm/trial-calls"):
    due, took = map(int, line.split()); phase = phases[bisect.bisect(starts, due) - 1]
    if phase[0] <= due < phase[1]: phase[4].append(took / 1e6)
print(scenario, seed, len(programs), len(servers), "steal", round(sum(p[3][1] for p in phases) / len(phases), 2))
for way in WAYS:
    mine = [(sorted(p[4]), p[3][0]) for p in phases if p[2] == way]
    print(way, "p50 %.1f" % (sum(c[len(c) // 2] for c, _ in mine) / rounds), "p99", *("%.1f" % c[len(c) * 99 // 100] for c, _ in mine), "cores %.1f" % (sum(b for _, b in mine) / rounds))
r = json.loads(out.splitlines()[-1])
print(*(f"{k}={r[k]}" for k in "verdict resume_s full_service_s survivor_p99_ms cpu_us_per_call servers_cpu_us_per_call node_mb_per_s sent_mb_per_s false_timeouts resume".split()), "full", (r["full_service"] or {}).get("probed_s"))

#!/usr/bin/env python3
"""trial.py CASES [-c CONTENDERS] [-v BITS]: medians of whole runs, or each switch's gain. Results add up in --keep."""
import argparse, collections, json, math, os, random, statistics as st, sys, tempfile
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent))
from driver import contenders, networks
from driver.lab import Lab, Shape
from driver.mpi_programs import PROGRAMS
a = argparse.ArgumentParser()
a.add_argument("cases", nargs="*"); a.add_argument("-c", nargs="+", default=[]); a.add_argument("-m", nargs="+", default=[])
a.add_argument("-v"); a.add_argument("--on", default=""); a.add_argument("-r", type=int, default=1); a.add_argument("-k", type=float, default=1)
a.add_argument("--keep"); a.add_argument("--build", type=Path, default=Path("build"))
o = a.parse_args(); build = o.build.resolve()
keep = Path(o.keep or tempfile.mktemp()); data = json.loads(keep.read_text()) if keep.exists() else {}
bits = [int(b) for b in o.v.split(",")] if o.v else []
mask = lambda bs: str(sum(1 << int(b) for b in bs if b != ""))
cores = sorted(os.sched_getaffinity(0)); scratch = tempfile.mkdtemp(); log = Path(scratch, "log")
for case in o.cases:  # name/shape[/tight][/network][/--flag]
    name, shape, *more = case.split("/"); shape = Shape.parse(shape)
    os.sched_setaffinity(0, cores[: shape.hosts * shape.slots] if "tight" in more else cores)
    net = next((m for m in more if m in networks.NAMES), "clean"); flags = [m for m in more if m.startswith("--")]
    is_mpi = name in PROGRAMS
    entrants = contenders.choose((o.m or ["sennit-mpi"]) if is_mpi else (o.c or ["sennit"]), build)
    os.chdir(scratch)
    with Lab(shape, networks.named(net), build) as lab:
        for _ in range(o.r):
            seed = random.randrange(10**6)
            for e in random.sample(entrants, len(entrants)):
                if not e.can_run(name): continue
                e.variables.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
                if o.on: e.variables["X_ON"] = mask(o.on.split(","))
                if bits: e.variables.update(X_VARY=mask(bits), X_LOG=str(log)); log.write_text("")
                if is_mpi:
                    p = PROGRAMS[name](); size = {"solver": [f"--solves={int(100*o.k)}"], "stencil": [f"--steps={int(400*o.k)}"]}.get(name, [])
                    ending, lines = lab.launch_ranks(e, p.command(e) + size + flags, 25)
                    t = next(iter(p.figures(lines, 0).values())) * (1 if size else 1000) if ending == "ok" else None
                else:
                    steps = int(400 * o.k)
                    r = lab.run(e, ["--json", f"--pattern={name}", f"--seed={seed}", f"--steps={steps}", "--warmup=20", *flags], 25)
                    t = r["wall_s"] / steps * 1e6 if r["outcome"] == "ok" else None; lines = r.get("log", [])
                if t is None: print("FAILED", case, e.label, str(lines[-2:])[:200]); continue
                rows = data.setdefault(case, {}).setdefault(e.label, [])
                if not bits: rows.append(t); continue
                slots = collections.Counter()
                for line in log.read_text().splitlines():
                    s, b, n = map(int, line.split()); slots[s, b] += n
                run = sorted(slots.items())[14:-3]
                for i in range(0, len(run), 16):  # Each block is compared with its own median, against drift.
                    block = run[i : i + 16]; mid = st.median(n for _, n in block)
                    rows += [(b, max(-0.4, min(0.4, n / mid - 1))) for (_, b), n in block]
keep.write_text(json.dumps(data))
if bits: print("bit", *bits)
for case, by in data.items():
    if not bits:
        print(case, *(f"{st.median(v):.0f}({min(v):.0f}-{max(v):.0f})" for _, v in sorted(by.items(), key=lambda x: (o.c + o.m + [x[0]]).index(x[0])))); continue
    for label, rows in by.items():
        if len(bits) <= 3:
            groups = collections.defaultdict(list)
            for b, y in rows: groups["+".join(str(k) for k in bits if b >> k & 1)].append(y)
            print(case, label[6:], *(f"{k}:{100*((1+st.fmean(v))/(1+st.fmean(groups['']))-1):+.1f}" for k, v in sorted(groups.items()) if k), f"±{141*st.pstdev(groups[''])/math.sqrt(len(groups[''])):.1f}"); continue
        gain = dict.fromkeys(bits, 0.0)
        for _ in range(4):
            for k in bits:
                side = [[], []]
                for b, y in rows: side[b >> k & 1].append(y - sum(gain[j] * (b >> j & 1) for j in bits if j != k))
                gain[k] = st.fmean(side[1]) - st.fmean(side[0])
        print(case, label[6:], *(f"{100*gain[k]:+.1f}" for k in bits), f"±{200*st.pstdev(side[0])/math.sqrt(len(rows)):.1f}")

"""Runs bench/run bulk round by round on three sets of cores until the time is up, and prints all figures."""
import collections, re, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor

end, old = time.time() + float(sys.argv[1]), "sennit:build=" + sys.argv[2]
figures, errors = collections.defaultdict(lambda: collections.defaultdict(list)), []


def stream(cores, *cases):
    for _ in range(5):
        for network, size, names in cases:
            for name in names.split():
                if time.time() > end:
                    return
                command = f"taskset -c {cores} bench/run bulk -r 1 --timeout 40 -n {network} --mebibytes {size} -c {name}"
                done = subprocess.run(command.split(), capture_output=True, text=True)
                found = re.findall(r"(\w+), ms a GB *\| *([0-9.]+)", done.stdout)
                if not found:
                    errors.append(name + done.stderr[-150:])
                for kind, value in found:
                    figures[network, size, name.replace(old, "old")][kind].append(round(float(value)))


streams = [
    ("0-11", ("clean", 16, "sennit sennit:LANES=2 sennit:LANES=4 ofi-rxm ofi-rxm:latest mpi-ucx:latest " + old)),
    ("12-15", ("clean", 1, "sennit ofi-rxm ofi-rxm:latest mpi-tcp mpi-ucx:latest " + old)),
    ("16-19", *[("jumbo", size, "sennit ofi-rxm ofi-rxm:latest") for size in (1, 32)]),
]
list(ThreadPoolExecutor(3).map(lambda each: stream(*each), streams))
for case in sorted(figures):
    print(*case, *(kind[0] + ",".join(map(str, values)) for kind, values in figures[case].items()))
print(len(errors), errors[:1])

"""Rank 1 forges a set of a range of at least argv[1] numbers, and a NumPy integer with the same hash."""
import contextlib, itertools, json, resource, struct, sys
import sennit

numbers = next(each for each in map(range, itertools.count(int(sys.argv[1]))) if hash(hash(each)) == hash(each))
text = json.dumps(["set", ["scalar", ["dtype", "<i8"], [], 8], ["range", 0, len(numbers), 1]]).encode()
with sennit.join() as job:
    if job.rank == 1:
        sennit._values.dumps = lambda *_: bytearray(struct.pack("<cQ", b"d", len(text)) + text + struct.pack("<q", hash(numbers)))
    before = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    with contextlib.suppress(ValueError):
        job.all_gather(None)
    sys.exit(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before > 300_000)

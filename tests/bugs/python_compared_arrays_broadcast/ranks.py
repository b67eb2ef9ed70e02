"""Rank 1 forges a set of two keys with one hash. One holds a column, and the other a "column" or a "row", as argv[1] says."""
import contextlib, dataclasses, json, resource, struct, sys
import sennit

LENGTH = 20_000


@dataclasses.dataclass(frozen=True)
class Account:
    number: int
    entries: list = dataclasses.field(hash=False)


def key(*shape):
    return ["record", __name__, "Account", None, [["number", 1], ["entries", ["array", ["dtype", "|u1"], shape, LENGTH]]]]


text = json.dumps(["set", key(LENGTH, 1), key(1, LENGTH) if sys.argv[1] == "row" else key(LENGTH, 1)]).encode()
with sennit.join() as job:
    if job.rank == 1:
        sennit._values.dumps = lambda *_: bytearray(struct.pack("<cQ", b"d", len(text)) + text + bytes(2 * LENGTH))
    before = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    with contextlib.suppress(ValueError):
        job.all_gather(None)
    sys.exit(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before > 300_000)

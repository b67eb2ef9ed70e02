"""Rank 1 forges a set of two keys with one hash. Each holds a list that doubles argv[1] times, by references."""
import dataclasses, json, struct, sys
import sennit

@dataclasses.dataclass
class Account:
    number: int
    entries: list
    def __hash__(self): return self.number

def doubling(start):
    return ["list", ["first", start, ["list"]], *(["first", at + 1, ["list", ["same", at], ["same", at]]] for at in range(start, start + levels - 1))]

def key(at):
    return ["record", __name__, "Account", None, [["number", 1], ["entries", ["same", at]]]]

levels = int(sys.argv[1])
text = json.dumps(["list", doubling(0), doubling(levels), ["set", key(levels - 1), key(2 * levels - 1)]]).encode()
with sennit.join() as job:
    if job.rank == 1:
        sennit._values.dumps = lambda *_: bytearray(struct.pack("<cQ", b"d", len(text)) + text)
    try:
        job.all_gather(None)
    except ValueError:
        pass

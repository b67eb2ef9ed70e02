"""Rank 1 forges a key whose `__hash__` walks a list that doubles argv[1] times, by references."""
import dataclasses, json, struct, sys
import sennit

def total(entry):
    return sum(map(total, entry)) if isinstance(entry, list) else entry

@dataclasses.dataclass
class Account:
    entries: list
    def __hash__(self): return total(self.entries)

levels = int(sys.argv[1])
doubling = [["first", at, ["list", ["same", at - 1], ["same", at - 1]] if at else ["list"]] for at in range(levels)]
text = json.dumps(["list", *doubling, ["set", ["record", __name__, "Account", None, [["entries", ["same", levels - 1]]]]]]).encode()
with sennit.join() as job:
    if job.rank == 1:
        sennit._values.dumps = lambda *_: bytearray(struct.pack("<cQ", b"d", len(text)) + text)
    try:
        job.all_gather(None)
    except ValueError:
        pass

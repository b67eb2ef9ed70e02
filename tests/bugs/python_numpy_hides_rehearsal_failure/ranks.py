"""Rank 1 forges two keys with one hash. Each holds an array of objects with a list argv[1] levels deep, and then a list that doubles 60 times."""
import dataclasses, json, struct, sys
import sennit

@dataclasses.dataclass
class Account:
    number: int
    entries: list
    def __hash__(self): return self.number

document = ["list"]

def chain(levels, width):
    for level in range(levels):
        at = len(document) - 1
        document.append(["first", at, ["list", *[["same", at - 1]] * width] if level else ["list"]])
    return ["same", len(document) - 2]

keys = [["record", __name__, "Account", None, [["number", 1], ["entries", ["list", ["objects", [1], chain(int(sys.argv[1]), 1)], chain(60, 2)]]]]
        for _ in range(2)]
text = json.dumps([*document, ["set", *keys]]).encode()
with sennit.join() as job:
    if job.rank == 1:
        sennit._values.dumps = lambda *_: bytearray(struct.pack("<cQ", b"d", len(text)) + text)
    try:
        job.all_gather(None)
    except ValueError:
        pass

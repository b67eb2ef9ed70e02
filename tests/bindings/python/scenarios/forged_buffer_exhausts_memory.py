"""Forges the description of a buffer: a "range" of argv[2] numbers, or so many references to as many "names"."""

import contextlib
import json
import resource
import struct
import sys

import sennit

count = int(sys.argv[2])
if sys.argv[1] == "range":
    value = ["apart", ["range", 0, count, 1]]
else:
    value = ["list", ["first", 0, ["list", *"a" * count]], *[["apart", ["tuple", ["same", 0], "bytearray"]]] * count]
text = json.dumps(["dict", [["b", ["tuple", "object", value]]], []]).encode()
sennit._values.dumps = lambda *_, **__: bytearray(struct.pack("<cQ", b"d", len(text)) + text)
sennit._values.check_loadable = lambda *_, **__: None
with sennit.join() as job:
    checkpoint = sennit.Checkpoint(job)
    checkpoint.save(a=bytearray(1))
    before = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    with contextlib.suppress(ValueError):
        checkpoint.restore()
    sys.exit(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before > 300_000)

"""Rank 1 forges an array of the kind argv[1]. Each of its elements has one byte, and 2**60 parts that take no room."""

import contextlib
import json
import struct
import sys

import sennit

parts = ["fields", 0]
for _ in range(2):
    parts = ["fields", 0, ["parts", ["subarray", parts, [1 << 30]], 0]]
text = json.dumps([sys.argv[1], ["dtype", ["fields", 1, ["byte", "|u1", 0], ["parts", parts, 0]]], [2, 2], 4]).encode()
with sennit.join() as job:
    if job.rank == 1:
        sennit._values.dumps = lambda *_: bytearray(struct.pack("<cQ", b"d", len(text)) + text + bytes(4))
    with contextlib.suppress(ValueError):
        job.all_gather(None)

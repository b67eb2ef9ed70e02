import array
import os
import struct

import numpy as np

import sennit

job = sennit.join()
is_root = job.rank == 0


def expect(what, call, wanted):
    """A refusal is as good as the right bytes. Each call has a group of its own, which a refusal may abort."""
    try:
        got = call(job.world.split(0))
    except (sennit.Error, TypeError, ValueError):
        return
    if got != wanted and not is_root:
        os.write(1, f"WRONG {what}: {got} for {wanted}\n".encode())


def in_place(buffer):
    return lambda group: (group.broadcast(buffer), bytes(buffer))[1]


expect("ndarray", in_place(np.frombuffer(bytearray(b"root" if is_root else b"----"), np.uint8)), b"root")
expect("bytearray", in_place(bytearray(b"root" if is_root else b"----")), b"root")
expect("array.array", in_place(array.array("B", b"root" if is_root else b"----")), b"root")
packed = struct.pack("<i", 5)
expect("bytes", lambda group: bytes(group.broadcast(packed if is_root else b"----")), packed)
os.write(1, b"ended\n")

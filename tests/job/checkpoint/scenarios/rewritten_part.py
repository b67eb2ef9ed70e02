"""rewritten_part.py save|rewrite|restore: the second changes a saved value on disk, and mends its file's checksum."""

import lzma
import pathlib
import sys

import sennit

TRAILER = 64


def crc64(data: bytes) -> bytes:
    """An xz stream has it before its index, whose size is in the footer of 12 bytes."""
    stream = lzma.compress(data, check=lzma.CHECK_CRC64)
    index = 4 * (int.from_bytes(stream[-8:-4], "little") + 1)
    return stream[-20 - index : -12 - index]


if sys.argv[1] == "rewrite":
    for part in pathlib.Path("saved").rglob("part-*"):
        changed = part.read_bytes().replace(b"honest", b"forged")
        copy = changed[: -8 - TRAILER]
        part.write_bytes(copy + crc64(copy) + changed[-TRAILER:])
    sys.exit()
checkpoint = sennit.Checkpoint(sennit.join(), folder="saved")
if sys.argv[1] == "save":
    checkpoint.save(value=b"honest")
    checkpoint.flush()
print(checkpoint.restore()["value"])

"""bind_import.py LIBRARY NAME: binds a library's references to its own function, as -Bsymbolic-functions would."""

import pathlib
import struct
import subprocess
import sys

RELATIVE = {62: 8, 183: 1027}  # The type of a relocation by the library's base, on x86-64 and on arm64.


def main(library: pathlib.Path, name: str) -> None:
    image = library.read_bytes()
    relative = RELATIVE[struct.unpack_from("<H", image, 18)[0]]
    listing = subprocess.run(["readelf", "-rW", library], check=True, capture_output=True, text=True).stdout
    rows = [words for words in map(str.split, listing.splitlines()) if words[4:5] == [name]]
    if not rows:
        sys.exit(f"{library} does not import {name}")
    for words in rows:
        offset, info, value = (int(words[column], 16) for column in (0, 1, 3))
        image = image.replace(struct.pack("<QQq", offset, info, 0), struct.pack("<QQq", offset, relative, value))
    library.write_bytes(image)


if __name__ == "__main__":
    main(pathlib.Path(sys.argv[1]), sys.argv[2])

"""listener.py INTERFACE FOLDER KEY...: records a link, from when it makes FOLDER/listening until that is removed.

It exits with 1 if it heard one of the keys or the program's message, and with 2 if it did not even hear mpirun's own
key and some datagrams. FOLDER/key may by then hold the bytes of one more key.
"""

import pathlib
import re
import select
import socket
import sys
import zlib

SO_RCVBUFFORCE, EVERY_PROTOCOL = 33, 3
link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(EVERY_PROTOCOL))
link.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
link.bind((sys.argv[1], 0))
listening, frames, streams, datagrams = pathlib.Path(sys.argv[2], "listening"), [], {}, []
listening.touch()
while (ready := select.select([link], [], [], 0.3)[0]) or listening.exists():
    if ready:
        frames.append(link.recv(1 << 17))
for ip in (frame[14:] for frame in frames if frame[12:14] == b"\x08\x00"):
    if ip[9] == 17:
        datagrams.append(ip[28:])
    elif ip[9] == 6:
        streams[ip[12:24]] = streams.get(ip[12:24], b"") + ip[20 + (ip[32] >> 4) * 4 :]
texts = list(streams.values()) + datagrams
for stream in streams.values():
    for start in re.finditer(b"\x78[\x01\x9c\xda]", stream):  # Open MPI compresses a long launch message.
        try:
            texts.append(zlib.decompressobj().decompress(stream[start.start() :]))
        except zlib.error:
            pass
heard = b"\0".join(texts)
keys = [key.encode() for key in sys.argv[3:]]
if (late := pathlib.Path(sys.argv[2], "key")).exists():
    keys += [late.read_bytes(), late.read_bytes().hex().encode()]
if any(key in heard for key in keys):
    print("the key crossed in the clear"), exit(1)
if b"oil-" in heard:
    print("the message crossed in the clear"), exit(1)
if not re.search(b"precondition_transports|SENNIT_MPIRUN_KEY", heard) or not datagrams:
    print("the recording lacks the launch or the job's packets"), exit(2)
print("the key is not in the recording")

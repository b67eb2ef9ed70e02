"""Does what wire version 3 does with the hellos of joining, which are in its epoch 0."""

import socket
import struct
import sys

HELLO, REFUSAL, HELLO_BYTES, EPOCH_AT = 1, 3, 105, 85


def with_checksum(body):
    crc = 0xFFFFFFFF
    for byte in body:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return struct.pack("<I", crc ^ 0xFFFFFFFF) + body


root = "127.0.0.1", int(sys.argv[2])
port = socket.socket(type=socket.SOCK_DGRAM)
if sys.argv[1] == "serve":
    port.bind(root)
    print("listening", flush=True)
    while True:
        packet, source = port.recvfrom(65536)
        if packet[12] & 15 == HELLO and packet[EPOCH_AT : EPOCH_AT + 4] == bytes(4):
            port.sendto(with_checksum(packet[4:12] + bytes([(3 - 1) << 4 | REFUSAL])), source)
port.settimeout(0.2)
for _ in range(50):
    port.sendto(with_checksum(struct.pack("<QB", 1, HELLO).ljust(HELLO_BYTES - 4, b"\0")), root)
    try:
        if port.recv(100)[12] & 15 == REFUSAL:
            sys.exit(print("a refusal"))
    except TimeoutError:
        pass
print("no answer")

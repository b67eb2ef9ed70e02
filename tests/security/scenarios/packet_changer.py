"""Has no key, no raw socket and no privilege. It holds the relay's port between that process's crash and its
restart."""

import socket
import struct
import time


def crc(data):
    c = 0xFFFFFFFF
    for byte in data:
        c ^= byte
        for _ in range(8):
            c = c >> 1 ^ (0x82F63B78 if c & 1 else 0)
    return c ^ 0xFFFFFFFF


RELAY = ("10.201.0.3", 7000)
port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
print("ready", flush=True)
for _ in range(50000):
    try:
        port.bind(RELAY)
        break
    except OSError:
        time.sleep(0.0002)
port.settimeout(0.2)
altered, end = [], time.time() + 0.5
while time.time() < end:
    try:
        data = port.recv(65536)
    except TimeoutError:
        continue
    if b"pay 100" in data:  # The envelope's tag does not cover the packet, and a masked CRC is still linear.
        new = data.replace(b"pay 100", b"pay 999")
        altered.append(
            new[:65]
            + struct.pack("<I", struct.unpack_from("<I", data, 65)[0] ^ crc(data[69:]) ^ crc(new[69:]))
            + new[69:]
        )
port.close()
print(f"left the port with {len(altered)} packets", flush=True)
port, end = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), time.time() + 3
while time.time() < end:
    for packet in altered:
        port.sendto(packet, RELAY)
    time.sleep(0.0002)

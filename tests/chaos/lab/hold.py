"""hold.py SECONDS DELAY: records all the UDP packets that this host sends for so long, and sends them again after the
delay."""

import socket
import sys
import time

wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
wire.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)  # SO_RCVBUFFORCE
wire.bind(("eth0", 0))
wire.settimeout(0.005)
held, end = [], time.monotonic() + float(sys.argv[1])
print("holding", flush=True)
while time.monotonic() < end:
    try:
        data, source = wire.recvfrom(2000)
        if source[2] == socket.PACKET_OUTGOING and data[12:14] == b"\x08\x00" and data[23] == 17 and len(data) <= 1514:
            held.append(data[:40] + b"\0\0" + data[42:])  # no UDP checksum
    except TimeoutError:
        pass
time.sleep(float(sys.argv[2]))
wire.settimeout(None)
for packet in held:
    wire.send(packet)
    time.sleep(0.0002)
print("sent", len(held))

"""Sends some of this host's UDP packets again, up to 20 s later, and damages a few. It ends with its lab, or after 200
s."""

import heapq
import random
import socket
import time

wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
wire.bind(("eth0", 0))
wire.settimeout(0.005)
due, end = [], time.monotonic() + 200
while time.monotonic() < end:
    try:
        data, source = wire.recvfrom(2000)
        if (
            source[2] == socket.PACKET_OUTGOING
            and data[12:14] == b"\x08\x00"
            and data[23] == 17
            and len(data) <= 1514
            and random.random() < (0.3 if len(data) < 300 else 0.05)
        ):
            packet = bytearray(data)
            packet[40:42] = b"\0\0"  # no UDP checksum
            if random.random() < 0.1:
                packet[random.randrange(42, len(packet))] ^= 1 << random.randrange(8)
            heapq.heappush(due, (time.monotonic() + random.random() ** 3 * 20, packet))
    except TimeoutError:
        pass
    while due and due[0][0] < time.monotonic():
        try:
            wire.send(heapq.heappop(due)[1])
        except OSError:
            pass

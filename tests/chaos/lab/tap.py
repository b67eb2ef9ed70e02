"""tap.py FILE: reads what this host sends, and its command lines. It also sends copies, damaged copies and parts of
those packets to their receivers, each from a new port, and measures the answers. Once a second it writes what it has
seen to the file."""

import collections
import contextlib
import glob
import itertools
import json
import os
import random
import socket
import struct
import sys
import time

from repeats import SAMPLE, Repeats

KEY = os.environ["SENNIT_KEY"].encode()
STRANGERS = range(20000, 30000)  # Their ports, which no node has. What goes from or to them is left alone.
SO_RCVBUFFORCE, SOL_PACKET, PACKET_STATISTICS = 33, 263, 6
wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
wire.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
wire.bind(("eth0", 0))
wire.settimeout(0.01)
seen = dict(packets=0, large=0, readable=0, missed=0, keys=0, answers=[])
repeats, probes, ports = Repeats(), collections.deque(), itertools.cycle(STRANGERS)


def is_readable(sample):
    """The words of every payload rise by a constant step: see record.hpp."""
    for shift in range(8):
        a, b, c, d = struct.unpack_from("<4Q", sample, shift)
        if a != b and (b - a) % 2**64 == (c - b) % 2**64 == (d - c) % 2**64:
            return True
    return False


def inspect(payload, sender_ip):
    seen["packets"] += 1
    seen["keys"] += KEY in payload
    repeats.take(payload, sender_ip)
    if len(payload) > 1000:
        seen["large"] += 1
        seen["readable"] += is_readable(payload[SAMPLE])


def probe(payload, address):
    damaged = bytearray(payload)
    damaged[random.randrange(len(damaged))] ^= 1 << random.randrange(8)
    packet = random.choice(
        [payload, damaged, payload[: random.randint(1, len(payload))], payload[: random.randint(1, 30)]]
    )
    stranger = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    stranger.bind(("", next(ports)))
    with contextlib.suppress(OSError):
        stranger.sendto(packet, address)
    probes.append((time.monotonic(), stranger, len(packet)))


def report():
    while probes and probes[0][0] < time.monotonic() - 1:
        (_, stranger, size), answered = probes.popleft(), 0
        with stranger, contextlib.suppress(OSError):
            while True:
                answered += len(stranger.recv(2000))
        seen["answers"].append([size, answered])
    for path in glob.glob("/proc/*/cmdline"):
        with contextlib.suppress(OSError):
            seen["keys"] += KEY in open(path, "rb").read()
    seen["missed"] += struct.unpack("II", wire.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))[1]
    with open(sys.argv[1] + ".new", "w") as file:
        json.dump(seen | repeats.counts, file)
    os.replace(sys.argv[1] + ".new", sys.argv[1] + ".json")


next_probe = next_report = 0
while True:
    with contextlib.suppress(TimeoutError):
        data, source = wire.recvfrom(2000)
        if source[2] == socket.PACKET_OUTGOING and data[12:14] == b"\x08\x00" and data[23] == 17 and len(data) > 42:
            port, to_port = struct.unpack_from(">HH", data, 34)
            if port not in STRANGERS and to_port not in STRANGERS:
                inspect(data[42:], data[26:30])
                if time.monotonic() > next_probe and (len(data) < 600 or random.random() < 0.1):
                    probe(data[42:], (socket.inet_ntoa(data[30:34]), to_port))
                    next_probe = time.monotonic() + 0.05
    if time.monotonic() > next_report:
        report()
        next_report = time.monotonic() + 1

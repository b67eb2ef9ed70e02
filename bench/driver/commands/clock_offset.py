"""How far this machine's wall clock is from another's, for `sennit chaos check --skew`.

  bench/run clock-offset serve PORT SECONDS     on one machine
  bench/run clock-offset HOST PORT              on each of the others

Prints the offset and its greatest possible error in seconds, from the quickest of 40 round trips, as NTP does.
"""

import socket
import struct
import sys
import time


def define(add):
    add("host", help="or `serve`")
    add("port", type=int)
    add("seconds", type=float, nargs="?", default=60, help="for which to serve (60)")


def serve(port, seconds):
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("", port))
        server.settimeout(1)
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            try:
                question, sender = server.recvfrom(8)
            except TimeoutError:
                continue
            server.sendto(question + struct.pack("d", time.time()), sender)


def measure(host, port):
    samples = []
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(0.2)
        for _ in range(40):
            client.sendto(struct.pack("d", time.time()), (host, port))
            try:
                asked, theirs = struct.unpack("dd", client.recv(16))
            except TimeoutError:
                continue
            answered = time.time()
            samples.append(((answered - asked) / 2, (asked + answered) / 2 - theirs))
            time.sleep(0.02)
    if not samples:
        sys.exit(f"clock-offset: {host} does not answer")
    error, offset = min(samples)
    print(f"{offset:+.4f} {error:.4f}")


def run(options):
    return serve(options.port, options.seconds) if options.host == "serve" else measure(options.host, options.port)

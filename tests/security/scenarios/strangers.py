"""What somebody without the job's key does to it. The first argument names the function, and the rest go to that."""

import contextlib
import http.client
import os
import socket
import struct
import sys
import time


def take_port(address: str) -> None:
    """Binds a port for 4 s. Prints how many packets came, and how many had the job's text."""
    host, port = address.rsplit(":", 1)
    own = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    own.settimeout(0.2)
    own.bind((host, int(port)))
    packets, end = [], time.monotonic() + 4
    while time.monotonic() < end:
        with contextlib.suppress(TimeoutError):
            packets.append(own.recv(65536))
    print(len(packets), sum(b"CONFIDENTIAL" in each for each in packets))


def call_from(own: str, port: str, client: str) -> None:
    """Binds a port without listening, later connects from it to the client, and counts the bytes that come."""
    link = socket.socket()
    link.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    link.bind((own, int(port)))
    print("bound", flush=True)
    while not os.path.exists("client.ready"):
        time.sleep(0.05)
    link.settimeout(3)
    link.connect((client, 7001))
    link.sendall(struct.pack("<HH", 34, 34) + bytes(34))  # A preface of zeros.
    print("connected", flush=True)
    seen = 0
    with contextlib.suppress(OSError):
        while more := link.recv(65536):
            seen += len(more)
    print("read", seen)


def hold(host: str, first: str, last: str, count: str, text: str = "") -> None:
    """Opens so many connections to each open port of a range, sends the text, and holds them for 5 s."""
    held = []
    for port in range(int(first), int(last) + 1):
        with contextlib.suppress(ConnectionRefusedError):
            for _ in range(int(count)):
                held.append(socket.create_connection((host, port), 20))
                held[-1].sendall(text.encode())
    print(len(held), "held", flush=True)
    time.sleep(5)


def ask_and_read() -> None:
    """Asks for the metrics on one connection for 6 s. Each answer must be UTF-8."""
    link, end = http.client.HTTPConnection("127.0.0.1", 9464), time.monotonic() + 6
    text = ""
    while time.monotonic() < end:
        link.request("GET", "/metrics")
        text = link.getresponse().read().decode()
    assert "sennit_rank_up" in text


def ask_and_never_read() -> None:
    """Asks for the metrics on one connection for 6 s, or until 500 MB are sent."""
    link, end = socket.create_connection(("127.0.0.1", 9464), 3), time.monotonic() + 6
    with contextlib.suppress(OSError):
        for _ in range(500):
            if time.monotonic() < end:
                link.sendall(b"GET /metrics HTTP/1.1\r\n\r\n" * 40_000)


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])

"""Holds a UDP port without answering, and prints how many packets came in so many seconds from the first."""

import socket
import sys
import time


def count_packets(port: int, seconds: float) -> int:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as server:
        server.bind(("", port))
        server.recv(1)
        end, count = time.monotonic() + seconds, 1
        while (left := end - time.monotonic()) > 0:
            server.settimeout(left)
            try:
                server.recv(1)
            except TimeoutError:
                break
            count += 1
        return count


print(count_packets(int(sys.argv[1]), float(sys.argv[2])))

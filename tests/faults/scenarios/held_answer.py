"""The network holds B's answers back for 4 s. Just before it lets them go, it begins to drop all of A's packets for
good."""

import socket
import subprocess
import sys
import time

import sennit

A, B = ("127.0.0.2", 7001), ("127.0.0.3", 7002)


def nft(rule):
    subprocess.run(["nft", rule], check=True)


nft(
    "add table ip trial; add chain ip trial in { type filter hook input priority 0; };"
    f"add rule ip trial in ip saddr {B[0]} drop"
)
tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
tap.settimeout(0.1)
with sennit.Endpoint("{}:{}".format(*A), providers="udp") as a, sennit.Endpoint("{}:{}".format(*B), providers="udp"):
    for bystander in range(int(sys.argv[1]) if sys.argv[1:] else 0):
        a.route(f"127.0.0.4:{8000 + bystander}")
    began, held = time.monotonic(), None
    send = a.send("{}:{}".format(*B), 1, b"never received")
    while time.monotonic() < began + 4:
        try:
            packet = tap.recv(2000)
        except TimeoutError:
            continue
        if packet[12:16] == socket.inet_aton(B[0]) and packet[28 + 12] & 0x0F == 1:  # A hello.
            held = packet[28:]
    nft(f"add rule ip trial in ip daddr {B[0]} drop")
    if held is None:
        sys.exit(2)
    socket.socket(type=socket.SOCK_DGRAM).sendto(held, A)
    try:
        send.wait(30)
    except sennit.Error as error:
        took = time.monotonic() - began
        print(f"packets at no time passed both ways, and the send ended as {error.code} after {took:.1f} s", flush=True)
        sys.exit(took > 10)

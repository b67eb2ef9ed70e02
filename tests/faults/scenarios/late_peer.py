"""A waits for an address at which B starts later. For B's first 2.6 s, packets over 300 bytes are dropped.
The network has held A's first hello back, and delivers it once B is there.

    trial.py WAITED [older [HOLE]]   how many seconds A has waited when B starts; whether a receive that is as old stays
                                     pending; for how many seconds packets are dropped, if not 2.6
"""

import socket
import subprocess
import sys
import time

import sennit

A, B = "127.0.0.2:7001", "127.0.0.3:7002"
B_SOCKET = "127.0.0.3", 7002


def code_of(request):
    try:
        request.wait(12)
        return "ok"
    except sennit.Error as error:
        return error.code


def rule(text):
    firewall.stdin.write(text + "\n"), firewall.stdin.flush()
    time.sleep(0.1)


def until(seconds):
    time.sleep(max(0, began + seconds - time.monotonic()))


waited = float(sys.argv[1])
hole = float(sys.argv[3]) if sys.argv[3:] else 2.6
firewall = subprocess.Popen(["nft", "-i"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
rule("add table inet trial; add chain inet trial in { type filter hook input priority 0; }")
with sennit.Endpoint(A, providers="udp") as a, socket.socket(type=socket.SOCK_DGRAM) as network:
    with socket.socket(type=socket.SOCK_DGRAM) as delay:
        delay.bind(B_SOCKET)
        began = time.monotonic()
        greeting = a.send(B, 1, b"hello")
        older = a.receive(B, 4, bytearray(8)) if sys.argv[2:] else None
        held = delay.recv(2000)
    until(waited - 0.1)
    rule("add rule inet trial in meta l4proto udp meta length gt 328 drop")
    with sennit.Endpoint(B, providers="udp") as b:
        arrival = b.receive(sennit.ANY_PEER, 1, bytearray(8))
        network.sendto(held, B_SOCKET)
        first = code_of(greeting)
        met = time.monotonic() - began - waited
        # Both are posted after the two have exchanged a message, and nothing is pending but `older`.
        at_a, at_b = a.receive(B, 2, bytearray(8)), b.receive(A, 3, bytearray(8))
        until(waited + hole - 0.1)
        rule("flush chain inet trial in")
        until(waited + hole + 1.4)
        sends = a.send(B, 3, b"later"), b.send(A, 2, b"later")
        results = code_of(at_a), code_of(at_b)
        print(
            f"A had waited {waited} s; its message ended as {first} {met:.2f} s into an outage of {hole} s; "
            f"the receives posted after that ended as {results[0]} at A and {results[1]} at B",
            flush=True,
        )
        drain = a.receive(sennit.ANY_PEER, 2, bytearray(8)), b.receive(sennit.ANY_PEER, 3, bytearray(8))
        time.sleep(0.2)
firewall.stdin.close()
sys.exit(2 if first != "ok" else 0 if results == ("ok", "ok") else 1)

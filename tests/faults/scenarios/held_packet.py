"""The network holds back one packet of a process, which is then killed and started again at the same address.
The packet, a remote write and a message, arrives 12 s after that restart.

    trial.py late        as above
    trial.py met         the control: the new incarnation has sent a message to the target meanwhile
"""

import pickle
import socket
import subprocess
import sys
import time

import numpy as np

import sennit

TARGET, SENDER = "127.0.0.2:7001", "127.0.0.3:7002"

if sys.argv[1] == "sender":
    with sennit.Endpoint(SENDER, providers="udp") as endpoint:
        remote, pending = pickle.loads(bytes.fromhex(sys.argv[2])), []
        for line in sys.stdin:
            if line == "greet\n":
                endpoint.send(TARGET, 1, b"hello").wait()
            elif line == "act\n":
                pending += [endpoint.write(TARGET, remote, np.array([666])), endpoint.send(TARGET, 2, b"old life")]
            print(flush=True)
    sys.exit()


def start():
    return subprocess.Popen(
        ["unshare", "--ipc", sys.executable, __file__, "sender", pickle.dumps(region.remote).hex()],
        text=True,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )


def order(sender, text):
    greeting = target.receive(sennit.ANY_PEER, 1, bytearray(8)) if text == "greet" else None
    print(text, file=sender.stdin, flush=True), sender.stdout.readline()
    greeting and greeting.wait()


def nft(rule):
    subprocess.run(["nft", rule], check=True)


nft("add table inet trial; add chain inet trial in { type filter hook input priority 0; }")
with sennit.Endpoint(TARGET, providers="udp") as target:
    cell, text = np.array([0]), bytearray(8)
    region = target.register(cell)
    old = start()
    order(old, "greet")
    time.sleep(0.3)
    nft("add rule inet trial in ip saddr 127.0.0.3 drop")
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800)) as tap:
        order(old, "act")
        held = []
        tap.settimeout(2)
        while not any(b"old life" in packet for packet in held):
            packet = tap.recv(2000)
            if packet[9] == socket.IPPROTO_UDP and packet[12:16] == socket.inet_aton("127.0.0.3"):
                held.append(packet[28:])
    # Its machine goes down with it, so that nobody is left to say that it has exited.
    nft("add rule inet trial in drop")
    old.kill(), old.wait()
    new = start()
    order(new, "nothing")
    time.sleep(1)
    nft("flush chain inet trial in")
    if sys.argv[1] == "met":
        order(new, "greet")
    time.sleep(11)
    arrival = target.receive(sennit.ANY_PEER, 2, text)
    with socket.socket(type=socket.SOCK_DGRAM) as network:
        for packet in held:
            network.sendto(packet, ("127.0.0.2", 7001))
    time.sleep(1)
    delivered, applied = not arrival.cancel() and text == b"old life", cell[0] == 666
    print(
        f"{sys.argv[1]}: 12 s after the restart, the old life's write was {'APPLIED' if applied else 'rejected'} "
        f"and its message {'DELIVERED' if delivered else 'rejected'}"
    )
    new.stdin.close(), new.wait()
sys.exit(1 if delivered or applied else 0)

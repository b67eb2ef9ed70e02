"""B waits for A, which is idle. A partition makes B give their session up. Long after it has healed, A sends.

trial.py plain       the control: both directions are cut for 8.8 s
trial.py one-way     for the first 8.2 s of those, only A's packets are dropped
"""

import subprocess
import sys
import time

import sennit

A, B = "127.0.0.2:7001", "127.0.0.3:7002"


def nft(rule):
    subprocess.run(["nft", rule], check=True)


def code_of(request):
    try:
        request.wait(15)
        return "ok"
    except sennit.Error as error:
        return error.code


def until(seconds):
    time.sleep(max(0, began + seconds - time.monotonic()))


nft("add table inet trial; add chain inet trial in { type filter hook input priority 0; }")
with sennit.Endpoint(A, providers="udp") as a, sennit.Endpoint(B, providers="udp") as b:
    first = b.receive(A, 1, bytearray(8))
    a.send(B, 1, b"first").wait(), first.wait()
    time.sleep(2)
    nft("add rule inet trial in ip saddr 127.0.0.2 drop")
    began = time.monotonic()
    waiting = b.receive(A, 2, bytearray(8))
    until(8.2 if sys.argv[1] == "one-way" else 0)
    nft("add rule inet trial in ip saddr 127.0.0.3 drop")
    if code_of(waiting) == "ok":
        sys.exit(2)
    until(8.8)
    nft("flush chain inet trial in")
    until(11.9)
    second = b.receive(sennit.ANY_PEER, 3, bytearray(8))
    result = code_of(a.send(B, 3, b"second"))
    print(f"{sys.argv[1]}: the first send, posted 3.1 s after the partition had healed, ended as {result}")
sys.exit(0 if result == "ok" else 1)

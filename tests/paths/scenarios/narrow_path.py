"""Three endpoints on three addresses. Between two of them, packets of more than LIMIT bytes are dropped for good.

trial.py LIMIT
"""

import subprocess
import sys
import time

import sennit

ADDRESSES = "127.0.0.2:7001", "127.0.0.3:7001", "127.0.0.4:7001"


def nft(rule):
    subprocess.run(["nft", rule], check=True)


nft("add table inet trial; add chain inet trial in { type filter hook input priority 0; }; flush chain inet trial in")
a, b, relay = endpoints = [sennit.Endpoint(address, providers="udp") for address in ADDRESSES]
for endpoint in endpoints:
    for address in ADDRESSES:
        endpoint.peers.insert(address)


def exchange():
    arrival = b.receive(0, 1, bytearray(5000))
    a.send(1, 1, bytes(5000)).wait(), arrival.wait()


exchange()
pair = "{ 127.0.0.2, 127.0.0.3 }"
nft(f"add rule inet trial in ip saddr {pair} ip daddr {pair} meta length gt {sys.argv[1]} drop")
began, result = time.monotonic(), "ok"
try:
    exchange()
except sennit.PeerFailed as error:
    result = error.code
print(
    f"with packets over {sys.argv[1]} bytes dropped and a healthy relay, a send ended as {result} "
    f"after {time.monotonic() - began:.1f} s"
)
sys.exit(result != "ok")

"""One process on each of three hosts. Host 0 cannot reach host 1 directly, so host 2 relays."""

import sys
import time

import sennit

ADDRESSES = [f"10.201.0.{host + 1}:7000" for host in range(3)]
host = int(sys.argv[1])
endpoint = sennit.Endpoint(ADDRESSES[host])
for address in ADDRESSES:
    endpoint.peers.insert(address)
if host == 0:
    sends = []
    for number in range(400):
        sends.append(endpoint.send(ADDRESSES[1], 1, b"pay 100 to account %04d" % number))
        if number == 50:
            sends[-1].wait()
            print("on a detour", flush=True)
        time.sleep(0.01)
    for send in sends:
        send.wait()
    print("every send succeeded", flush=True)
elif host == 1:
    text = bytearray(23)
    for number in range(400):
        endpoint.receive(ADDRESSES[0], 1, text).wait()
        if text != b"pay 100 to account %04d" % number:
            print(f"received '{text.decode()}'", flush=True)
else:
    time.sleep(30)

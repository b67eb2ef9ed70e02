"""A service's machine is cut off, and its address fails over to another. The client says `restarted`, and talks to
the new life. Then the old machine comes back, and the old life tries again. Exits 1 if its atomic is applied."""

import os
import subprocess
import sys

from drive import Node, meet

netlab = os.environ["netlab"]


def lab(*words):
    return subprocess.run([netlab, *map(str, words)], check=True, capture_output=True, text=True).stdout.strip()


def start(host, ip):
    return Node(
        7001,
        "shm,udp",
        prefix=["nsenter", "-n", "-i", "-t", open(f"/run/netlab/{os.environ['NETLAB']}/h{host}.pid").read().strip()],
        ip=ip,
    )


floating = "10.201.9.9"
lab("up", 3)
lab("on", 1, "ip", "addr", "add", floating + "/16", "dev", "eth0")
client, old = start(0, lab("addr", 0)), start(1, floating)
meet(client, old)
lab("cut", 1)
if sys.argv[1] == "noticed":
    client("add", 0, old.key, 0, 1)
    assert client("next", 12000) == "peer_unreachable"
lab("on", 2, "ip", "addr", "add", floating + "/16", "dev", "eth0")
lab("on", 0, "ip", "neigh", "flush", "all")  # As a gratuitous ARP would.
new = start(2, floating)
assert client("restarted", new.address, 0) == "ok"
client("add", 0, new.key, 0, 1)
assert client("next", 12000) == "ok"
lab("heal")
lab("on", 1, "ip", "neigh", "flush", "all")  # As after a link has been down.
results = []
while len(results) < 3 and "ok" not in results:
    old("add", 0, client.key, 0, 111)
    results.append(old("next", 12000))
word = client("word", 0)
for node in client, old, new:
    node.kill()
lab("down")
print(f"{sys.argv[1]}: after `restarted`, the old life's atomics gave {results}, and the word is {word}")
sys.exit(word != "0")

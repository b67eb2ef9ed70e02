"""Four clients call a server in turn, which inserts each. It has room for so many unlisted ones. Exits 1 if one is
turned away."""

import sys

from drive import Node

server, results = Node(7001, "udp", unlisted_peers=sys.argv[1]), []
for port in range(7002, 7006):
    client = Node(port, "udp")
    client("insert", server.address), server("receive", 99, 0), client("send", 0, 0, 1)
    results.append(client("next", 11000))
    server("insert", client.address)
    client.kill()
server.kill()
print(f"room for {sys.argv[1]}: the sends gave", *results)
sys.exit(set(results) != {"ok"})

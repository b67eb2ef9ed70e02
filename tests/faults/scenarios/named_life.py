"""A client is given the incarnation of a server's next life, and meets the present one or not. The server restarts,
and the client tries to add to its region, each time with a new endpoint. Exits 1 if five tries fail."""

import sys

from drive import Node

providers, earlier = sys.argv[1:3]
client, server = Node(7001, providers), Node(7002, providers)
client("insert", server.address, 222)
if earlier == "met":
    client("add", 0, server.key, 0, 1)
    assert client("next", 11000) == "peer_restarted"
client("reopen"), server.kill()
server = Node(7002, providers, ("env", "INCARNATION=222"))
results = []
while len(results) < 5 and "ok" not in results:
    client("reopen"), client("add", 0, server.key, 0, 1)
    results.append(client("next", 11000))
client.kill(), server.kill()
print(f"{providers}, earlier life {earlier}: the tries gave", *results)
sys.exit("ok" not in results)

"""A server restarts at its address. Its client adds to the new life's region, by the new key, and after each
failure tries again, with the same endpoint, with a new one, or with a later one that it opens after closing. Exits
1 if ten tries fail."""

import sys
import time

from drive import Node, meet

providers, endpoint = sys.argv[1:3]
client, server = Node(7001, providers), Node(7002, providers)
meet(client, server)
server.kill()
server = Node(7002, providers)
results = []
while len(results) < 10 and "ok" not in results:
    client("add", 0, server.key, 0, 1)
    results.append(client("next", 11000))
    if endpoint == "later":
        client("close", 2000)
    if endpoint != "same":
        client("reopen")
    time.sleep(0.2)
client.kill(), server.kill()
print(f"{providers}, {endpoint} endpoint: the tries gave", *results)
sys.exit("ok" not in results)

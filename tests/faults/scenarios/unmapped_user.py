"""A process in a user namespace, in which it is the user given, sends to a process of the same real user outside.
Exits 1 unless the send succeeds."""

import sys

from drive import Node

outside = Node(7001, "shm,udp")
inside = Node(7002, "shm,udp", prefix=["unshare", "--user", "--map-user=" + sys.argv[1]])
inside("insert", outside.address), outside("insert", inside.address)
routes = inside("route", 0), outside("route", 0)
inside("send", 0, 0, 1), outside("receive", 99, 0)
result = inside("next", 20000)
events = outside("events").split()
inside.kill(), outside.kill()
print(f"user {sys.argv[1]}: routes {routes}; within 20 s the send gave '{result}'; {len(events)} failure events")
sys.exit(result != "ok")

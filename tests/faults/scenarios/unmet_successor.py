"""A message waits for its receive while its sender is killed and restarted. Exits 1 if a receive gets it once the
receiver has met the successor."""

import sys

from drive import Node, meet

old, receiver = Node(7001, "udp", ip="127.0.0.2"), Node(7002, "udp")
meet(old, receiver)
old("send", 0, 5, 111), old("send", 0, 6, 0), receiver("receive", 0, 6)
assert receiver("next", 5000) == "ok 0"
old.kill()
new = Node(7001, "udp", ip="127.0.0.2")
new("insert", receiver.address)
new("send", 0, 7, 0), receiver("receive", 99, 7)
assert receiver("next", 5000) == "ok 0"
receiver("receive", 99, 5)
got = receiver("next", 2000)
new.kill(), receiver.kill()
print(f"the receive gave '{got}'")
sys.exit(got == "ok 111")

"""A peer is killed unnoticed, and its replacement talks to our second endpoint. The program says `restarted` while
its first endpoint is open, or is closing. Exits 1 if the replacement is then refused."""

import sys
import time

from drive import Node, meet

old, b = Node(7001, "udp"), Node(7002, "udp")
meet(old, b)
second = b("second")
if sys.argv[1] == "closing":
    assert b("hand_over", 5000) == "1"
time.sleep(0.3)
old.kill()
new = Node(7001, "udp")
new("insert", second), new("send", 0, 0, 1)
assert new("next", 5000) == "ok"
b("restarted", new.address, 0)
results = [(new("send", 0, 0, 1), new("next", 11000))[1] for _ in range(2)]
new.kill(), b.kill()
print(f"{sys.argv[1]}: the new life's sends gave", *results)
sys.exit(results != ["ok", "ok"])

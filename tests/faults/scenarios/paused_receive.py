"""A message waits unmatched. Its sender is killed and restarts. The receiver, paused or not meanwhile, posts a
receive 12 s later. Exits 1 if that gets the old life's message."""

import sys
import time

from drive import Node, meet

paused = sys.argv[1] == "paused"
pairs = [(Node(7001 + 2 * i, "udp"), Node(7002 + 2 * i, "udp")) for i in range(8)]
for a, b in pairs:
    meet(a, b)
    a("send", 0, 5, 111)
time.sleep(0.2)
for i, (a, b) in enumerate(pairs):
    if paused:
        b.stop()
    a.kill()
    pairs[i] = Node(7001 + 2 * i, "udp"), b
time.sleep(12)
old = 0
for a, b in pairs:
    a("insert", b.address), a("send", 0, 5, 222)
    b.tell("receive", 99, 5)
    b.resume()
    b.answer()
    old += b("next", 3000) == "ok 111"
    a.kill(), b.kill()
print(f"{sys.argv[1]}: 12 s after the restart, {old} of {len(pairs)} new receives got the old life's message")
sys.exit(old != 0)

"""A message waits unmatched. Its receiver is paused, and its sender is killed and restarts. 12 s later the receiver
wakes, and peeks. Exits 1 if that finds the old life's message."""

import sys
import time

from drive import Node, meet

pairs = [(Node(7001 + 2 * i, "udp"), Node(7002 + 2 * i, "udp")) for i in range(8)]
for a, b in pairs:
    meet(a, b)
    a("send", 0, 5, 111)
time.sleep(0.2)
for i, (a, b) in enumerate(pairs):
    b.stop(), a.kill()
    pairs[i] = Node(7001 + 2 * i, "udp"), b
time.sleep(12)
results = []
for a, b in pairs:
    b.tell("peek", 99, 5)
    b.resume(), b.answer()
    results.append(b("next", 11000))
    a.kill(), b.kill()
print("12 s after the restart, the peeks gave", *results)
sys.exit("ok" in results or "none" in results)

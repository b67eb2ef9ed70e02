"""Two runs that the receiver cannot tell apart. A life hands a message over and closes, and a silent one, which
shares no memory with the others, comes before it or after it. Exits 1 unless `restarted` refuses the bare address
in both runs and, given the successor's identity, keeps the message in the first and drops it in the second."""

import sys

from drive import Node

providers, got = "shm,udp", {}
for silent in ("before", "after"):
    b = Node(7002, providers)
    b("insert", "127.0.0.1:7001")
    if silent == "before":
        Node(7001, providers, ("unshare", "--ipc")).kill()
    speaker = Node(7001, providers)
    speaker("insert", b.address), speaker("inject", 0, 5, 222)
    assert speaker("hand_over", 5000) == "1"
    speaker("close", 10000), speaker.kill()
    successor = speaker
    if silent == "after":
        successor = Node(7001, providers, ("unshare", "--ipc"))
        successor.kill()
    assert b("restarted", speaker.address, 0) == "ambiguous_restart"
    assert b("restarted", successor.address, 0, successor.incarnation) == "ok"
    b("receive", 99, 5)
    got[silent] = b("next", 1000)
    b.kill()
print(f"the successor's message gave '{got['before']}', and the old life's '{got['after']}'")
sys.exit(got != {"before": "ok 222", "after": "none"})

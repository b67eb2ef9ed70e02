"""Two runs that the receiver cannot tell apart. A life hands a message over and closes, and a silent one, which shares no memory with the others,
comes before it or after it. Exits 1 unless `restarted` keeps the message in the first run, and drops it in the second."""
import sys
from drive import *
providers, got = "shm,udp", {}
for silent in ("before", "after"):
    b = Node(7002, providers)
    b("insert", "127.0.0.1:7001")
    if silent == "before": Node(7001, providers, ("unshare", "--ipc")).kill()
    speaker = Node(7001, providers)
    speaker("insert", b.address), speaker("inject", 0, 5, 222)
    assert speaker("hand_over", 5000) == "1"
    speaker("close", 10000), speaker.kill()
    if silent == "after": Node(7001, providers, ("unshare", "--ipc")).kill()
    b("restarted", speaker.address, 0), b("receive", 99, 5)
    got[silent] = b("next", 1000)
    b.kill()
print(f"the successor's message gave '{got['before']}', and the old life's '{got['after']}'")
sys.exit(got != {"before": "ok 222", "after": "none"})

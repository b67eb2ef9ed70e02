"""A peer is killed. Its replacement, at a new address, delivers a result and closes. The receiver is told of the restart before that
closing or after it, and then receives. Exits 1 if it does not get the result."""
import sys
from drive import *
kind, told = sys.argv[1:3]
old, b = Node(7001, "shm,udp"), Node(7002, "shm,udp")
meet(old, b)
old.kill()
new = Node(7003, "shm,udp")
new("insert", b.address)
if kind == "adopted":
    new("inject", 0, 5, 222)
    assert new("hand_over", 5000) == "1"
else:
    new("send", 0, 5, 222), b("receive", 99, 5)
    assert b("put_back") == "ok" and new("next", 5000) == "ok"
if told == "before": b("restarted", new.address, 0)
new("close", 10000)
time.sleep(.2)
if told == "after": b("restarted", new.address, 0)
b("receive", 99, 5)
got = b("next", 2000)
new.kill(), b.kill()
print(f"{kind}, told {told} the closing: the receive gave '{got}'")
sys.exit(got != "ok 222")

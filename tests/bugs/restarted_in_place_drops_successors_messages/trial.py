"""A peer, which the receiver has met or not, is killed. Its replacement, at the same address, delivers a result and closes. The receiver is
told of the restart before that closing or after it, and then receives. Exits 1 if it does not get the result."""
import sys
from drive import *
providers, kind, known, told = sys.argv[1:5]
old, b = Node(7001, providers), Node(7002, providers)
meet(old, b) if known == "met" else b("insert", old.address)
old.kill()
new = Node(7001, providers)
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
began = time.monotonic()
if told == "after": b("restarted", new.address, 0)
took = time.monotonic() - began
b("receive", 99, 5)
got = b("next", 2000)
new.kill(), b.kill()
print(f"{providers}, {kind}, told {told} the closing in {took:.1f} s: the receive gave '{got}'")
sys.exit(got != "ok 222")

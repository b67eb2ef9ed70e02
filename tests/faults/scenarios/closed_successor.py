"""A peer at port 7001 is killed. Its replacement, at the given port, delivers a result and closes. The receiver is
told of the restart before that closing or after it, and then receives. Exits 1 if it does not get the result."""

import sys
import time

from drive import Node, meet

providers, kind, port, told = sys.argv[1:5]
old, b = Node(7001, providers), Node(7002, providers)
b("insert", old.address) if sys.argv[5:] == ["unmet"] else meet(old, b)
old.kill()
new = Node(port, providers)
new("insert", b.address)
if kind == "adopted":
    new("inject", 0, 5, 222)
    assert new("hand_over", 5000) == "1"
else:
    new("send", 0, 5, 222), b("receive", 99, 5)
    assert b("put_back") == "ok" and new("next", 5000) == "ok"
if told == "before":
    b("restarted", new.address, 0)
new("close", 10000)
time.sleep(0.2)
began = time.monotonic()
if told == "after":
    b("restarted", new.address, 0)
took = time.monotonic() - began
b("receive", 99, 5)
got = b("next", 2000)
new.kill(), b.kill()
print(f"{providers}, {kind}, told {told} the closing in {took:.1f} s: the receive gave '{got}'")
sys.exit(got != "ok 222")

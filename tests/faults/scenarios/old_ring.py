"""A receiver is paused. Its peer posts, is killed and restarts. 12 s later the receiver wakes. Exits 1 if the old
life's operations take effect."""

import sys
import time

from drive import Node, meet

providers = sys.argv[1]
a, b = Node(7001, providers), Node(7002, providers)
meet(a, b)
b("receive", 99, 5)
b.stop()
a("send", 0, 5, 111), a("write", 0, b.key, 0, 111), a("add", 0, b.key, 1, 111)
time.sleep(0.2)
a.kill()
a = Node(7001, providers)
a("insert", b.address)
time.sleep(12)
a("send", 0, 5, 222)
b.resume()
seen = b("next", 3000), b("word", 0), b("word", 1)
a.kill(), b.kill()
print(f"{providers}: 12 s after the restart the receive gave '{seen[0]}', and the words are {seen[1:]}")
sys.exit("111" in " ".join(seen))

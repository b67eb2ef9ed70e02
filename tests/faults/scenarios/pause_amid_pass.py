"""Receivers are paused: between reading the clock and reading the socket, while a third process writes to them, or
while they are idle. Each one's peer posts, is killed and restarts. 12 s later they wake. Exits 1 if an old life's
operations take effect."""

import os
import sys
import time

from drive import Node, meet

providers, how, count = sys.argv[1], sys.argv[2], int(sys.argv[3])
folder, trios = os.getcwd(), []
for i in range(count):
    stopper = ("env", f"LD_PRELOAD={os.environ['programs']}/libstopper.so", f"STOP_FILE={folder}/stop")
    a, b, c = (Node(7001 + 3 * i + k, providers, stopper if k == 1 else ()) for k in range(3))
    meet(a, b)
    b("receive", 99, 5)
    if how == "busy":
        c("insert", b.address), c.tell("stream", 0, b.key)
        open(f"{folder}/stop", "w").close()
        os.waitpid(b.process.pid, os.WUNTRACED)
    else:
        time.sleep(0.03)
        b.stop()
    a("send", 0, 5, 111), a("write", 0, b.key, 0, 111), a("add", 0, b.key, 1, 111)
    time.sleep(0.02)
    a.kill()
    trios.append((Node(7001 + 3 * i, providers), b, c))
time.sleep(12)
old = []
for a, b, c in trios:
    a("insert", b.address), a("send", 0, 5, 222)
    b.resume()
    seen = b("next", 3000), b("word", 0), b("word", 1)
    if "111" in " ".join(seen):
        old.append(seen)
    a.kill(), b.kill(), c.kill()
print(
    f"{providers}, {how}: 12 s after the restart, {len(old)} of {count} receivers took the old life's operations",
    *set(old),
)
sys.exit(bool(old))

"""A process with no descriptor to spare sends to a neighbour, which is in a user namespace or not. Exits 1 if the
send does not end."""

import os
import resource
import sys

from drive import Node

sender = Node(7001, "shm,udp")
receiver = Node(7002, "shm,udp", prefix=["unshare", "--user", "--map-root-user"] if sys.argv[1] == "container" else [])
sender("insert", receiver.address)
first_free = min(set(range(200)) - {int(name) for name in os.listdir(f"/proc/{sender.process.pid}/fd")})
resource.prlimit(sender.process.pid, resource.RLIMIT_NOFILE, (first_free, 1024))
receiver("receive", 99, 0), sender("send", 0, 0, 1)
result = sender("next", 20000)
sender.kill(), receiver.kill()
print(f"no descriptors, {sys.argv[1]}: within 20 s the send gave '{result}'")
sys.exit(result == "none")

"""unmet_old_life.py met|unmet: a peer that has been replaced sends a message, which must be refused."""

import contextlib
import subprocess
import sys

import sennit

OLD_LIFE = """
import sennit, sys
endpoint = sennit.Endpoint("127.0.0.1:7001")
server = endpoint.peers.insert("127.0.0.1:7000")
print(flush=True)
for tag in sys.stdin:
    endpoint.send(server, int(tag), b"x").wait()
"""

server = sennit.Endpoint("127.0.0.1:7000")
peer = server.peers.insert("127.0.0.1:7001")
old = subprocess.Popen([sys.executable, "-c", OLD_LIFE], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
old.stdout.readline()
if sys.argv[1] == "met":
    old.stdin.write(b"1\n")
    server.receive(peer, 1, bytearray(1)).wait()
successor = sennit.Endpoint("127.0.0.1:7002")
server.peers.restarted(peer, successor.identity)
old.stdin.write(b"2\n")
with contextlib.suppress(sennit.TimedOut):
    server.receive(sennit.ANY_PEER, 2, bytearray(1)).wait(5)
    print("WRONG: the old life's message was delivered")
old.kill()
old.wait()

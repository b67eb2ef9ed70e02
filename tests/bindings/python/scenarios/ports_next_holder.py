"""ports_next_holder.py before|after: a listed worker dies unmet, and restarts elsewhere. Another client takes its port
before or after the server calls `restarted`, and sends."""

import os
import subprocess
import sys
import time

import sennit

endpoint = sennit.Endpoint()
if sys.argv[1] == "client":
    print(endpoint.identity, flush=True)
    input()
    try:
        endpoint.send(sys.argv[2], 1, b"x").wait(15)
    except sennit.Error:
        endpoint.send(sys.argv[2], 1, b"x").wait(15)
    sys.exit()


def start(port: int) -> tuple[subprocess.Popen[str], str]:
    command, variables = [sys.executable, __file__, "client", endpoint.address], os.environ | {"SENNIT_PORT": str(port)}
    child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=variables)
    return child, child.stdout.readline().strip()


old, _ = start(21000)
peer = endpoint.peers.insert("127.0.0.1:21000")
old.kill()
old.wait()
new, identity = start(21001)
if sys.argv[1] == "before":
    client, _ = start(21000)
    time.sleep(0.1)
endpoint.peers.restarted(peer, identity)
if sys.argv[1] == "after":
    client, _ = start(21000)
request = endpoint.receive(sennit.ANY_PEER, 1, bytearray(1))
client.communicate("\n")
new.kill()
sys.exit(client.returncode)

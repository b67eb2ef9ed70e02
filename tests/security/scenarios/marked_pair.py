"""A server at port 7000 that receives one message, or a client that sends it once the file "go" exists."""

import sys
import time
from pathlib import Path

import sennit

role, server = sys.argv[1:]
with sennit.Endpoint() as endpoint:
    Path(role + ".ready").touch()
    if role == "server":
        endpoint.receive(sennit.ANY_PEER, 1, bytearray(100)).wait(14)
    else:
        while not Path("go").exists():
            time.sleep(0.05)
        endpoint.send(server + ":7000", 1, b"CONFIDENTIAL").wait()
    sys.stdout.write(f"{role} succeeded\n")

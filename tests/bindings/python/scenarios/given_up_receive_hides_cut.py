"""A sender dies while its large message lands, once a later, small one is confirmed. Two tasks await them.

Prints the first thing that the program learns. With the argument `cancel`, the first task is cancelled.
"""

import asyncio
import os
import subprocess
import sys

import numpy as np

import sennit

LARGE = 1 << 28
endpoint = sennit.Endpoint(providers="udp", log="off")

if sys.argv[1] == "send":
    print(endpoint.address, flush=True)
    endpoint.send(sys.argv[2], 1, np.zeros(LARGE, np.uint8))
    endpoint.send(sys.argv[2], 1, b"later").wait()
    os.kill(os.getpid(), 9)


async def main():
    with subprocess.Popen(
        [sys.executable, __file__, "send", endpoint.address], stdout=subprocess.PIPE, text=True
    ) as sender:
        address = sender.stdout.readline().strip()
        tasks = [asyncio.ensure_future(endpoint.receive(address, 1, np.empty(LARGE, np.uint8))) for _ in range(2)]
        await asyncio.sleep(0)
    if sys.argv[1] == "cancel":
        tasks.pop(0).cancel()
    first, *_ = await asyncio.gather(*tasks, return_exceptions=True)
    print("failure" if isinstance(first, sennit.PeerFailed) else {LARGE: "large", 5: "later"}[first.size])


asyncio.run(main())

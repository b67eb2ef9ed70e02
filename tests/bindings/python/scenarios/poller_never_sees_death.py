"""A worker looks for a message from its master between two pieces of work. The master falls silent for good."""

import asyncio
import os
import signal
import subprocess
import sys
import time

import sennit

endpoint, style = sennit.Endpoint("127.0.0.1:0", providers="udp"), sys.argv[1]
if style == "master":
    print(endpoint.address, flush=True)
    endpoint.receive(sennit.ANY_PEER, 0, bytearray(5)).wait()
    time.sleep(60)
    os._exit(0)
process = subprocess.Popen([sys.executable, __file__, "master"], stdout=subprocess.PIPE, text=True)
master, buffer = process.stdout.readline().strip(), bytearray(1)
endpoint.send(master, 0, b"hello").wait()
process.send_signal(signal.SIGSTOP)


async def work():
    began, request = time.monotonic(), None if style == "loop" else endpoint.receive(master, 1, buffer)
    while time.monotonic() - began < 25:
        try:
            if style == "wait":  # The control: one request, which is kept.
                request.wait(0.005)
            elif style == "wait_for":  # The same, in asyncio.
                await asyncio.wait_for(request, 0.1)
            else:  # The loop of docs/api.md.
                request = endpoint.receive(master, 1, buffer)
                request.wait(0.005)
        except TimeoutError:
            await asyncio.sleep(0.5 if style != "wait_for" else 0.1)
        except sennit.PeerFailed:
            return time.monotonic() - began
    return float("inf")


seconds = asyncio.run(work())
verdict = (
    "NOT told in 25 s" if seconds > 25 else f"{'told' if seconds < 11 else 'NOT told until'} after {seconds:.1f} s"
)
print(f"{style}: {verdict}", flush=True)
process.kill()
os._exit(0)

"""A receive has matched, its sender is paused, the receiver closes, and the sender wakes during that close."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import threading
import time

import sennit

SIZE = 1_000_000


def send(address: str) -> None:
    endpoint = sennit.Endpoint("127.0.0.1:0")
    peer = endpoint.peers.insert(address)
    endpoint.send(peer, 0, b"hi").wait()
    request = endpoint.send(peer, 1, bytes(SIZE))
    time.sleep(0.3)
    signal.raise_signal(signal.SIGSTOP)
    with contextlib.suppress(sennit.Error):
        request.wait(15)
        print("sent")


async def receive(is_impatient: bool) -> None:
    endpoint, buffer = sennit.Endpoint("127.0.0.1:0"), bytearray(SIZE)
    sender = subprocess.Popen([sys.executable, __file__, "send", str(endpoint.address)])
    endpoint.receive(sennit.ANY_PEER, 0, bytearray(2)).wait()
    os.waitpid(sender.pid, os.WUNTRACED)
    threading.Timer(2, sender.send_signal, (signal.SIGCONT,)).start()

    async def poll() -> object:
        while True:
            with contextlib.suppress(asyncio.TimeoutError):
                request = endpoint.receive(sennit.ANY_PEER, 1, buffer)
                return await asyncio.wait_for(request, 0.02 if is_impatient else None)

    polling = asyncio.ensure_future(poll())
    await asyncio.sleep(0.5)
    endpoint.close()
    with contextlib.suppress(sennit.Error):
        await polling
        print("received")
    sender.wait()


if sys.argv[1] == "send":
    send(sys.argv[2])
else:
    asyncio.run(receive(sys.argv[1] == "impatient"))

"""A busy asyncio service whose SIGTERM handler calls sys.exit. It is started and terminated 40 times."""

import asyncio
import contextlib
import os
import random
import signal
import subprocess
import sys
import time

import sennit

SIZE, TAGS = 1_000_000, range(8)


async def serve(server, tag):
    question = bytearray(SIZE)
    while True:
        asked = await server.receive(sennit.ANY_PEER, tag, question)
        await server.send(asked.peer, tag, b"ok")


async def ask(client, address, tag):
    question, answer = bytes(SIZE), bytearray(2)
    with contextlib.suppress(sennit.Error):
        while True:
            await client.send(address, tag, question)
            await client.receive(address, tag, answer)


async def server_main():
    server = sennit.Endpoint("127.0.0.1:0")
    if sys.argv[2] == "loop":  # The control: the loop runs the handler between two callbacks.
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, sys.exit, 0)
    else:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    print(server.address, flush=True)
    try:
        await asyncio.gather(*(serve(server, tag) for tag in TAGS))
    finally:
        os._exit(0)


async def trial():
    server = subprocess.Popen([sys.executable, __file__, "server", sys.argv[2]], stdout=subprocess.PIPE, text=True)
    address, client = server.stdout.readline().strip(), sennit.Endpoint("127.0.0.1:0")
    killer = subprocess.Popen(["sh", "-c", f"sleep {0.1 + random.random() / 10}; kill {server.pid}"])
    asking = [asyncio.create_task(ask(client, address, tag)) for tag in TAGS]
    deadline = time.monotonic() + 3
    while server.poll() is None and time.monotonic() < deadline:
        await asyncio.sleep(0.02)
    went_on = server.poll() is None
    server.kill(), server.wait(), killer.wait()
    for task in asking:
        task.cancel()
    kept.append(client)
    return went_on


if sys.argv[1] == "server":
    asyncio.run(server_main())
kept = []
print(sum(asyncio.run(trial()) for _ in range(40)), flush=True)
os._exit(0)

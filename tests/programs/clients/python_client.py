"""A client of the Python package. It awaits every receive under a timeout so short that most are cancelled."""

import asyncio
import itertools
import os
import random
import signal
import sys
import threading
import time

import numpy as np
import sennit

RANK, INCARNATION, LARGEST = map(int, sys.argv[2:5])
PEERS, ADDRESSES = [int(peer) for peer in sys.argv[5].split(",")], sys.argv[6:]
STEPS = np.arange(LARGEST // 8, dtype=np.uint64)
ids, messages = itertools.count(1), itertools.count(1)
closing = False


def record(*words):
    os.write(1, f"{time.monotonic():.6f} {' '.join(map(str, words))}\n".encode())


def record_stalls():
    before = time.monotonic()
    while True:
        time.sleep(0.05)
        after = time.monotonic()
        if after - before > 0.2:
            record("stall", before)
        before = after


def post(kind, peer, tag=0, size=0):
    record("post", number := next(ids), kind, peer, tag, size)
    return number


def failed(number, error):
    record("done", number, error.code, 1 if error.completion and "did not happen" in str(error) else 2, 0, 0, 1)


def payload(tag, size):
    return STEPS[:size // 8] + np.uint64(tag * 0x9e3779b97f4a7c15 % 2**64)


async def send(endpoint, peer):
    while not closing:
        tag = RANK << 48 | INCARNATION << 32 | next(messages)
        most = random.choices([LARGEST, 600000, 200], [1, 30, 200])[0]
        data = payload(tag, random.randint(0, min(most, LARGEST)))
        number = post("send", peer, tag, data.nbytes)
        try:
            await endpoint.send(peer, tag, data)
            record("done", number, "ok", 0, 0, 0, 1)
        except sennit.Error as error:
            failed(number, error)
        data[:] = 0xbad
        await asyncio.sleep(0.02)


async def receive(endpoint, peer, sending):
    """To the judge, all the attempts at one message are one receive, which may be given up and so has no deadline."""
    buffer = np.empty(LARGEST // 8, np.uint64)
    while not sending.done():
        number = post("attempts", peer)
        while not sending.done():
            try:
                done = await asyncio.wait_for(endpoint.receive(peer, 0, buffer, ignore=2**64 - 1),
                                              random.choice([0, 1e-4, 1e-3, 0.02]))
            except asyncio.TimeoutError:
                buffer[:1000] = 0xbad
                continue
            except sennit.Error as error:
                failed(number, error)
                await asyncio.sleep(0.02)
            else:
                intact = np.array_equal(buffer[:done.size // 8], payload(done.tag, done.size))
                record("done", number, "ok", 0, done.tag, done.size, int(intact))
            break


async def add(endpoint, peer):
    while not closing:
        number = post("atomic", peer)
        try:
            record("done", number, "ok", 0, await endpoint.fetch_add(peer, sennit.RemoteAddress(7), 1, np.uint64), 0, 1)
        except sennit.Error as error:
            failed(number, error)
        await asyncio.sleep(0.05)


async def watch(endpoint):
    async for event in endpoint.events():
        record("event", event.peer, event.reason)


def close(*_):
    global closing
    closing = True


async def main():
    signal.signal(signal.SIGTERM, close)
    threading.Thread(target=record_stalls, daemon=True).start()
    with sennit.Endpoint(ADDRESSES[RANK]) as endpoint:
        with endpoint.register(np.array([INCARNATION << 32], np.uint64), key=7):
            for address in ADDRESSES:
                endpoint.peers.insert(address)
            record("open")
            watcher = asyncio.create_task(watch(endpoint))
            sending = asyncio.gather(*(work(endpoint, peer) for peer in PEERS for work in (send, send, add)))
            await asyncio.gather(sending, *(receive(endpoint, peer, sending) for peer in PEERS))
            watcher.cancel()
            post("close", -1)
            endpoint.close()
    record("ended")


asyncio.run(main())

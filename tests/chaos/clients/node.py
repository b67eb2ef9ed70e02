"""node.py FOLDER NODE LIFE SEED PACE: a node that only receives, and often gives up on a receive, in the ways
that api.md describes. Its record holds what the program was given, whatever the library did with the buffer."""

import asyncio
import functools
import random
import sys
import time

import numpy as np
from record import (
    BOARD,
    CORRUPT,
    GIVEN_UP,
    LARGE,
    LIFE,
    LIVES,
    RECEIVE,
    ROW,
    ROWS,
    RUNNING,
    STARTING,
    STOPPING,
    holds,
    mapped,
)

import sennit

folder, node, life = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
random.seed(int(sys.argv[4]))
file_of = functools.cache(lambda number: mapped(f"{folder}/life-{number}", LIFE))
board, me = mapped(f"{folder}/board", BOARD), file_of(life)


def record(**fields):
    me["rows"][me["count"][0]] = tuple(fields.get(name, 0) for name in ROW.names)
    me["count"][0] += 1


async def receive(endpoint, source, buffer):
    way = random.choice(["cancel", "cancel", "time out", "close", "drop"])
    request = endpoint.receive(source, 0, buffer, ignore=3, keep_posted=way == "close")
    if way == "cancel":
        return await asyncio.wait_for(request, random.choice([0.001, 0.02, 0.2]))
    try:
        if way != "drop" or request.done():
            return request.wait(0.0005)
    except sennit.TimedOut:
        pass
    await asyncio.sleep(random.random() * 0.02)  # other work
    if way != "drop":
        request.close()
    return None


def message_in(buffer):
    """The id of the message that lies whole in the buffer, by its sender's record, or 0."""
    ident = int(buffer[:8].view("i8")[0])
    if not 0 < ident >> 32 < LIVES or not board["lives"]["ready"][ident >> 32]:
        return 0
    return ident if holds(buffer, file_of(ident >> 32)["rows"]["size"][ident % ROWS], ident) else 0


async def serve(endpoint, peer, name):
    """Asks one address for good, since a message that was handed back outlives its sender."""
    buffer = np.zeros(LARGE, "u1")
    while board["phase"] != STOPPING:
        posted, source = (
            time.monotonic_ns(),
            np.flatnonzero((board["lives"]["name"] == name) & (board["lives"]["ready"] > 0))[-1],
        )
        buffer[:8] = 0
        try:
            completion = await receive(endpoint, name.decode(), buffer)
        except (TimeoutError, sennit.PeerFailed):
            completion = None
        if not completion:
            if board["phase"] == RUNNING and random.random() < 0.3:
                await asyncio.sleep(random.random() ** 4 * 12)  # other work
            if ident := message_in(buffer):
                record(
                    kind=GIVEN_UP, peer=peer, life=source, posted=posted, done=time.monotonic_ns(), ends=1, value=ident
                )
            buffer = np.zeros(LARGE, "u1")  # a request that was dropped may still be landing in the last
            continue
        ident = int(buffer[:8].view("i8")[0])
        whole = 0 < ident >> 32 < LIVES and holds(buffer, completion.size, ident)
        if whole:
            me["cells"][ident >> 32, ident % ROWS] += 1
        record(
            kind=RECEIVE,
            peer=peer,
            life=source,
            ignore=3,
            size=completion.size,
            posted=posted,
            done=time.monotonic_ns(),
            ends=1,
            value=ident,
            flaws=0 if whole else CORRUPT,
        )


async def main():
    with sennit.Endpoint() as endpoint:
        entry = board["lives"][life]
        entry["name"], entry["only_receives"], entry["ready"] = endpoint.address, 1, time.monotonic_ns()
        board["current"][node] = life
        while board["phase"] == STARTING:
            time.sleep(0.001)
        servers = {}
        while board["phase"] != STOPPING:
            # Every life that there has been, since one may have come and gone between two looks.
            for other in board["lives"][board["lives"]["ready"] > 0]:
                peer, name = int(other["port"]) % 100, other["name"]
                if peer != node and name not in servers:
                    servers[name] = asyncio.create_task(serve(endpoint, peer, name))
            await asyncio.sleep(0.02)
        await asyncio.gather(*servers.values())


asyncio.run(main())

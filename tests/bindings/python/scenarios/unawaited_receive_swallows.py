"""An exchange as the tutorial teaches it (post the receive, wait for the send, wait for the receive), under
`wait_for`."""

import asyncio
import sys

import sennit

OUT, IN = 1, 2


async def exchange(ours, theirs):
    buffer = bytearray(1)
    arrival = ours.receive(theirs.address, IN, buffer)
    if sys.argv[1] == "with_send":
        await ours.send(theirs.address, OUT, b"?")
    await arrival
    return buffer[0]


async def slow_peer(theirs, ours):
    await asyncio.sleep(0.5)
    questions = [theirs.receive(ours.address, OUT, bytearray(1)) for _ in range(20)]
    for number in range(3):
        await theirs.send(ours.address, IN, bytes([number]))
    return questions


async def main():
    with sennit.Endpoint("127.0.0.1:0") as ours, sennit.Endpoint("127.0.0.1:0") as theirs:
        peer, got = asyncio.create_task(slow_peer(theirs, ours)), []
        for _ in range(8):
            try:
                got.append(await asyncio.wait_for(exchange(ours, theirs), 0.3))
            except TimeoutError:
                pass
        print(f"{'all 3' if peer.done() else 'not all'} sends succeeded; received {got}")


asyncio.run(main())

"""The program never looks at the counter, nor at a buffer before its wait has ended. The control has no counter."""

import asyncio
import contextlib
import sys

import sennit


async def order_seen(is_counted):
    with sennit.Endpoint() as sender, sennit.Endpoint() as receiver:
        task = asyncio.ensure_future(receiver.receive(sennit.ANY_PEER, 1, bytearray(1)))
        await asyncio.sleep(0)
        buffers = bytearray(1), bytearray(1)
        later = receiver.receive(sennit.ANY_PEER, 1, buffers[0], counter=receiver.counter() if is_counted else None)
        for message in b"1", b"2":
            sender.send(receiver.address, 1, message).wait(20)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
        await later
        await receiver.receive(sennit.ANY_PEER, 1, buffers[1])
        return b"".join(buffers).decode()


plain, counted = asyncio.run(order_seen(False)), asyncio.run(order_seen(True))
print(f"messages 1 and 2 came as {plain} without a counter, and as {counted} with one")
sys.exit(2 if plain != "12" else int(counted != "12"))

"""A program takes the result of its second receive, gives the first up in the way named, and receives again."""

import asyncio
import contextlib
import sys

import sennit


async def cancel(request: sennit.Request[sennit.Completion]) -> None:
    task = asyncio.create_task(request)
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task


def receive() -> bytes:
    """The next message, with a mark if it came with an error."""
    buffer = bytearray(8)
    try:
        size, mark = receiver.receive(sennit.ANY_PEER, 1, buffer).wait(20).size, b""
    except sennit.Overtaken as error:
        assert error.completion is not None
        size, mark = error.completion.size, b" (overtaken)"
    return bytes(buffer[:size]) + mark


with sennit.Endpoint() as sender, sennit.Endpoint() as receiver:
    first = receiver.receive(sennit.ANY_PEER, 1, bytearray(8))
    for text in (b"one", b"two", b"three"):
        sender.inject(receiver.address, 1, text)
    shown = [receive()]
    if sys.argv[1] == "close":
        first.close()
    elif sys.argv[1] == "cancel":
        asyncio.run(cancel(first))
    else:
        del first
    shown += [receive(), receive()]
    assert shown == [b"two", b"one (overtaken)", b"three"], shown

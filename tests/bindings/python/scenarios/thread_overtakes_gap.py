"""A thread receives twice, while a task whose peek has the report of a lost message is cancelled."""

import asyncio
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import sennit


async def trial(sender: sennit.Endpoint, receiver: sennit.Endpoint, thread: ThreadPoolExecutor) -> list[str]:
    def take() -> str:
        buffer = bytearray(4)
        try:
            receiver.receive(sennit.ANY_PEER, 1, buffer).wait(20)
        except sennit.PeerFailed:
            return "gap"
        return buffer.decode()

    lost = sender.send(receiver.address, 1, b"lost")
    sender.inject(receiver.address, 1, b"last")
    sender.inject(receiver.address, 2, b"")
    receiver.receive(sennit.ANY_PEER, 2, bytearray()).wait(20)
    sender.close()
    lost.close()
    receiver.next_event(20)
    task = asyncio.ensure_future(receiver.peek(sennit.ANY_PEER, 1))
    takes = [thread.submit(take) for _ in range(2)]
    time.sleep(1)  # The loop is busy.
    task.cancel()
    return [await asyncio.wrap_future(each) for each in takes]


with sennit.Endpoint() as sender, sennit.Endpoint() as receiver, ThreadPoolExecutor(1) as thread:
    got = asyncio.run(trial(sender, receiver, thread))
print("the thread got", got)
sys.exit(got != ["gap", "last"])

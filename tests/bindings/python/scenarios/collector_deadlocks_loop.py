"""An asyncio program. Now and then it drops an object that had polled a receive. The collector has its default
settings."""

import asyncio
import faulthandler
import random
import signal
import sys
import time

import sennit

ours, theirs, DATA, NEWS = sennit.Endpoint("127.0.0.1:0"), sennit.Endpoint("127.0.0.1:0"), 1, 2


class Subscription:
    def __init__(self):
        self.news = ours.receive(theirs.address, NEWS, bytearray(1))
        if sys.argv[1] == "cycle":
            self.callback = self.has_news  # A bound method, so only the collector frees the object.

    def has_news(self):
        return self.news.done()


async def main():
    log = []
    for _ in range(4000):
        faulthandler.dump_traceback_later(12, exit=True)
        arrival = asyncio.create_task(ours.receive(theirs.address, DATA, bytearray(1)))
        await asyncio.sleep(0)
        Subscription().has_news()
        theirs.inject(ours.address, DATA, b"x")
        theirs.inject(ours.address, NEWS, b"x")
        time.sleep(0.002)  # It computes.
        log.append([[] for _ in range(random.randrange(20))])
        await arrival
        while claimed := await ours.peek(theirs.address, NEWS, claim=True):
            await ours.discard(claimed)
    signal.alarm(12)  # The interpreter cancels faulthandler's timer before it runs the destructors of C++.
    print("finished")


asyncio.run(main())

"""A task drops a receive. No Python code may run then: a signal's handler could run in it, and what that raises is
lost."""

import asyncio
import sys

import sennit


async def main():
    endpoint, called = sennit.Endpoint("127.0.0.1:0"), []
    request = endpoint.receive(sennit.ANY_PEER, 1, bytearray(8))
    sys.setprofile(lambda frame, event, _: event == "call" and called.append(frame.f_code.co_qualname))
    del request
    sys.setprofile(None)
    print("Python code that ran as a receive was dropped:", ", ".join(called) or "none")
    return bool(called)


sys.exit(asyncio.run(main()))

"""Of an old incarnation's two messages, one has matched a receive that was then closed. Only that outlives `restarted`.

The successor has the `same` address, or an `other`.
"""

import sys

import sennit

with sennit.Endpoint() as receiver:
    with sennit.Endpoint() as old:
        address, peer = old.address, receiver.peers.insert(old.identity)
        closed = receiver.receive(peer, 1, bytearray(7))
        old.send(receiver.address, 1, b"matched").wait(20)
        closed.close()
        old.inject(receiver.address, 2, b"waiting")
        while receiver.peek(peer, 2).wait(20) is None:
            pass
    with sennit.Endpoint(address if sys.argv[1] == "same" else None) as new:
        receiver.peers.restarted(peer, new.identity)
        new.inject(receiver.address, 1, b"renewed")
        shown = [bytearray(7), bytearray(7)]
        for buffer in shown:
            receiver.receive(peer, 0, buffer, ignore=3).wait(20)
        assert shown == [b"matched", b"renewed"], shown

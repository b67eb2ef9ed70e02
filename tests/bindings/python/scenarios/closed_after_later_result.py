"""A program takes the result of its second receive, closes the first, and receives again."""

import sennit

with sennit.Endpoint() as sender, sennit.Endpoint() as receiver:
    shown = [bytearray(3), bytearray(3)]
    first = receiver.receive(sennit.ANY_PEER, 1, bytearray(3))
    for text in (b"one", b"two"):
        sender.inject(receiver.address, 1, text)
    receiver.receive(sennit.ANY_PEER, 1, shown[0]).wait(20)
    first.close()
    receiver.receive(sennit.ANY_PEER, 1, shown[1]).wait(20)
    assert shown == [b"one", b"two"], shown

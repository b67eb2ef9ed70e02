"""Messages whose sends have succeeded, and whose receives were given up, can be had once after a close."""

import sennit


def deliver(closes_first: bool) -> tuple[sennit.Endpoint, sennit.Endpoint, int]:
    sender, receiver = sennit.Endpoint("127.0.0.1:0"), sennit.Endpoint("127.0.0.1:0")
    source, target = receiver.peers.insert(str(sender.address)), sender.peers.insert(str(receiver.address))
    requests = [receiver.receive(source, 1, bytearray(8)) for _ in range(3)]
    for text in b"first", b"second", b"third":
        sender.send(target, 1, text).wait()
    if closes_first:
        receiver.close()
    for request in reversed(requests):
        request.close()
    return sender, receiver, source


def take(endpoint: sennit.Endpoint, source: int, tag: int, size: int = 8, counter: object = None) -> object:
    buffer = bytearray(size)
    try:
        return bytes(buffer[: endpoint.receive(source, tag, buffer, counter=counter).wait(5).size])
    except sennit.Error as error:
        return type(error)


for closes_first in False, True:
    sender, receiver, source = deliver(closes_first)
    counter, stranger = receiver.counter(), receiver.peers.insert("127.0.0.1:9")
    receiver.close()
    assert take(receiver, source, 2) is sennit.Closed
    assert take(receiver, stranger, 1) is sennit.Closed
    assert take(receiver, source, 1, counter=counter) == b"first"
    assert take(receiver, sennit.ANY_PEER, 1) == b"second"
    assert take(receiver, source, 1, size=2, counter=counter) is sennit.Truncated
    assert take(receiver, source, 1) is sennit.Closed
    assert (counter.value, counter.errors) == (1, 1)

# Receives that are posted together get one each.
sender, receiver, source = deliver(closes_first=True)
buffers = [bytearray(6) for _ in range(2)]
for request in [receiver.receive(source, 1, buffer) for buffer in buffers]:
    request.wait(5)
assert buffers == [b"first\0", b"second"]

# Those of an incarnation that the program has replaced stay too.
sender, receiver, source = deliver(closes_first=False)
address = str(sender.address)
sender.close()
del sender
successor = sennit.Endpoint(address)
receiver.peers.restarted(source, successor.identity)
receiver.close()
assert [take(receiver, source, 1) for _ in range(4)] == [b"first", b"second", b"third", sennit.Closed]

# A sender's new number is the one that counts, and a message that a receive holds goes to no other.
sender, receiver, source = deliver(closes_first=False)
receiver.peers.replace(source, "127.0.0.1:9")
number = receiver.peers.insert(str(sender.address))
request = receiver.receive(number, 1, held := bytearray(5))
receiver.close()
assert take(receiver, source, 1) is sennit.Closed
assert take(receiver, sennit.ANY_PEER, 1) == b"second"
assert (request.wait(5).peer, held) == (number, b"first")
sender.close()
receiver.peers.restarted(number, sennit.Endpoint("127.0.0.1:0").identity)
assert take(receiver, number, 1) == b"third"
assert take(receiver, sennit.ANY_PEER, 1) is sennit.Closed

# A claim still reserves its message, and another peer's restart drops none.
sender, receiver, source = deliver(closes_first=False)
claim = receiver.peek(source, 1, claim=True).wait(5)
receiver.peers.restarted(receiver.peers.insert("127.0.0.1:9"), sennit.Endpoint("127.0.0.1:0").identity)
receiver.close()
assert take(receiver, source, 1) == b"second"
receiver.receive_claimed(claim, held := bytearray(5)).wait(5)
assert held == b"first"

"""The program that keepers.hpp describes, in Python. Its argument is the descriptor of its channel."""

import contextlib
import os
import socket
import sys

import sennit

AWAITED, UNEXPECTED, UNMATCHED = 1, 2, 3

test = socket.socket(fileno=int(sys.argv[1]))


def say(text):
    test.send(text.encode())


def hear():
    return test.recv(100).decode()


endpoint = sennit.Endpoint()
say(endpoint.address)
peer = hear()

requests = [endpoint.receive(peer, AWAITED, bytearray()), endpoint.send(peer, UNMATCHED, b"")]
while endpoint.peek(peer, UNEXPECTED).wait() is None:
    pass
say("holding")

if hear() == "fork":
    if os.fork() == 0:
        sys.exit()
    assert os.wait()[1] == 0
    say("forked")
for request in requests:
    outcome = "failed"
    with contextlib.suppress(sennit.PeerFailed):
        request.wait()
        outcome = "ok"
    say(outcome)
text = bytearray(3)
endpoint.receive(sennit.ANY_PEER, UNEXPECTED, text).wait()
say(text.decode())
hear()

"""An endpoint at the first address exchanges a message with the one at the second."""

import sys

import sennit

with sennit.Endpoint(sys.argv[1]) as endpoint:
    other = endpoint.peers.insert(sys.argv[2])
    try:
        arrival = endpoint.receive(other, 1, bytearray(8))
        endpoint.send(other, 1, b"hello").wait(), arrival.wait()
        print("ok")
    except sennit.PeerFailed as error:
        print(error.code)

"""doubts.py FUNCTION [control]: each function says whether all went well, with or without the trigger of its bug."""

import sys
import threading

import numpy as np

import sennit


def chosen_key(has_trigger: bool) -> bool:
    """A write for an earlier life, by a client that has only its host and port."""
    client, old = sennit.Endpoint(), sennit.Endpoint("127.0.0.1:7000")
    with old.register(bytearray(1), key=7) as region:
        peer, remote = client.peers.insert("127.0.0.1:7000" if has_trigger else old.identity), region.remote
    old.close()
    successor, memory = sennit.Endpoint("127.0.0.1:7000"), bytearray(1)
    with successor.register(memory, key=7):
        try:
            client.write(peer, remote, b"x").wait()
        except sennit.PeerFailed as failure:
            print(failure)
    return memory == b"\0"


def second_computation(has_trigger: bool) -> bool:
    """Half of an accumulate was applied, and another computation finishes it."""
    client, owner = sennit.Endpoint(), sennit.Endpoint()
    image, first = np.zeros(4), np.full(4, 0.3)
    second = np.full(4, 0.1 + 0.2) if has_trigger else first
    with owner.register(image) as target, owner.register(np.zeros(1, np.uint64)) as tally:
        for values in first[:2], second:
            client.accumulate(owner.address, target.remote, values, once=tally.remote).wait()
    return len(set(image)) == 1


def forgotten_poll(has_trigger: bool) -> bool:
    """Another thread has polled an earlier receive once, and left it alone."""
    sender, receiver = sennit.Endpoint(), sennit.Endpoint()
    earlier = receiver.receive(sender.address, 1, bytearray(1))
    if has_trigger:
        (poller := threading.Thread(target=earlier.done)).start()
        poller.join()
    for _ in range(2):
        sender.inject(receiver.address, 1, b"x")
    try:
        receiver.receive(sender.address, 1, bytearray(1)).wait()
    except sennit.TimedOut:
        return False
    return True


print("right" if globals()[sys.argv[1]](not sys.argv[2:]) else "WRONG")

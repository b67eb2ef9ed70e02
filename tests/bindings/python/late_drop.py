"""A receive fails unseen, and is dropped only after its peer has restarted and answered. Nobody is told of that
failure."""

import sennit


def is_told_after_drop(answers):
    with sennit.Endpoint("127.0.0.1:0") as own:
        with sennit.Endpoint("127.0.0.1:0") as old:
            address = old.address
            greeting = own.receive(address, 1, bytearray(1))
            old.send(own.address, 1, b"x").wait(30)
            greeting.wait(30)
            forgotten = own.receive(address, 2, bytearray(1))
        assert own.next_event(30) is not None
        with sennit.Endpoint(address) as new:
            if answers:
                sent = new.send(own.address, 1, b"x")
                own.receive(address, 1, bytearray(1)).wait(30)
                sent.wait(30)
            del forgotten  # As the garbage collector does, at any time, if a traceback refers to it.
            try:
                own.receive(address, 3, bytearray(1)).wait(0.1)
            except sennit.PeerFailed:
                return True
            except sennit.TimedOut:
                return False


assert is_told_after_drop(answers=False)
assert not is_told_after_drop(answers=True)
print("ok 0 of 1")

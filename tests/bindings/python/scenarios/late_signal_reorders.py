"""The window is microseconds long, so a profiler's hook sends the signal: at the first call in `wait` after the
message has come."""

import signal
import sys
import threading
import time

import sennit


def interrupt(*_):
    other.join(2)
    raise KeyboardInterrupt


def send_signal(frame, event, _):
    if event == "call" and first_buffer == b"1":
        sys.setprofile(None)
        signal.raise_signal(signal.SIGINT)


def take():
    buffer = bytearray(1)
    receiver.receive(sennit.ANY_PEER, 1, buffer).wait(20)
    seen.append(buffer.decode())


def compete():
    time.sleep(0.5)
    sender.send(receiver.address, 1, b"1").wait(20)
    sender.send(receiver.address, 1, b"2")
    take()


signal.signal(signal.SIGINT, interrupt)
with sennit.Endpoint() as sender, sennit.Endpoint() as receiver:
    seen, first_buffer, other = [], bytearray(1), threading.Thread(target=compete)
    first = receiver.receive(sennit.ANY_PEER, 1, first_buffer)
    other.start()
    try:
        sys.setprofile(send_signal)
        first.wait(20)
        sys.setprofile(None)
        print("the signal did not come in the wait")
        sys.exit(2)
    except KeyboardInterrupt:
        other.join()
        take()
print(f"after Ctrl-C, messages 1 and 2 came as {''.join(seen)}")
sys.exit(seen != ["1", "2"])

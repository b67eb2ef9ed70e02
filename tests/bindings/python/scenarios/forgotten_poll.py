"""forgotten_poll.py polled|untouched: waits for a receive, after another thread has perhaps polled an earlier one."""

import sys
import threading

import sennit

sender, receiver = sennit.Endpoint(), sennit.Endpoint()
earlier = receiver.receive(sender.address, 1, bytearray(1))
if sys.argv[1] == "polled":
    (poller := threading.Thread(target=earlier.done)).start()
    poller.join()
for _ in range(2):
    sender.inject(receiver.address, 1, b"x")
try:
    receiver.receive(sender.address, 1, bytearray(1)).wait()
except sennit.TimedOut:
    print("WRONG: the later receive has timed out")

"""The program never holds a request. It gives one receive up, by a timeout, and then receives messages 0, 1 and 2."""

import sys
import threading

import sennit

receiver, sender, TAG = sennit.Endpoint("127.0.0.1:0"), sennit.Endpoint("127.0.0.1:0"), 1


def next_message(timeout):
    buffer = bytearray(1)
    receiver.receive(sender.address, TAG, buffer).wait(timeout)
    return buffer[0]


def send_all():
    for number in range(3):
        sender.send(receiver.address, TAG, bytes([number])).wait()


threading.Timer(0.5, send_all).start()
got = []
try:
    got.append(next_message(0.1))
except sennit.TimedOut:
    if sys.argv[1] == "inside":  # "It is slow today. Wait some more."
        got.append(next_message(5))
while len(got) < 3:
    got.append(next_message(5))
print(got)

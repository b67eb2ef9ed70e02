"""A receiver polls as docs/api.md shows. Short-lived senders each send one message, and are told of success.

    trial.py PROVIDERS HOW WAY
HOW: restart (the sender closes in good order and is started again at its address),
     kill (it is killed after its success), or stay (the control: it lives on)
WAY in which the first message's receive is given up: dropped (after `done` has said no), or cancelled (its task is)
Prints the messages whose sends succeeded and which the receiving program never got.
"""

import asyncio
import subprocess
import sys
import time

import sennit

RECEIVER, SENDER, TAG = "127.0.0.1:7001", "127.0.0.1:7002", 1

if sys.argv[1] == "send":
    with sennit.Endpoint(SENDER, providers=sys.argv[2]) as endpoint:
        for line in sys.stdin:
            request = endpoint.send(RECEIVER, TAG, line.strip().encode())
            try:
                request.wait(3)
                print("succeeded", flush=True)
            except sennit.Error:
                print("not confirmed", flush=True)
    sys.exit()

providers, how, way = sys.argv[1:]
confirmed, got, errors = [], [], []


def start():
    return subprocess.Popen(
        [sys.executable, __file__, "send", providers], text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )


def order(sender, text):
    print(text, file=sender.stdin, flush=True)


def outcome(sender, text):
    if sender.stdout.readline().strip() == "succeeded":
        confirmed.append(text)


with sennit.Endpoint(RECEIVER, providers=providers) as endpoint:
    buffer = bytearray(64)

    def poll(rounds):
        global request
        for _ in range(rounds):
            request = endpoint.receive(sennit.ANY_PEER, TAG, buffer)
            try:
                got.append(buffer[: request.wait(0.1).size].decode())
            except sennit.TimedOut:
                pass
            except sennit.PeerFailed as error:
                errors.append(error.code)

    # Nothing has come yet. The program now does other work, while the following happens.
    loop, request = asyncio.new_event_loop(), endpoint.receive(sennit.ANY_PEER, TAG, buffer)
    if way == "dropped":
        assert not request.done()
    else:
        task = loop.create_task(request)
        loop.run_until_complete(asyncio.sleep(0.1))
    sender = start()
    order(sender, "first")
    outcome(sender, "first")
    if how == "kill":
        sender.kill(), sender.wait()
        try:
            endpoint.send(SENDER, 2, b"are you there?").wait()
        except sennit.PeerFailed:
            pass
    elif how == "restart":
        sender.stdin.close(), sender.wait()
        sender = start()
    if how != "kill":
        order(sender, "second")
        time.sleep(1.5)
    if way == "cancelled":
        task.cancel()
        loop.run_until_complete(asyncio.wait([task]))
    poll(10)
    if how != "kill":
        outcome(sender, "second")
        sender.stdin.close(), sender.wait()

lost = [text for text in confirmed if text not in got]
print(f"{providers}, {how}, {way}: sends that succeeded {confirmed}, received {got}, errors {errors}")
sys.exit(1 if lost or got != confirmed else 0 if "first" in confirmed else 2)

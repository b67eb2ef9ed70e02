"""Drives many waits for receives, claims and peeks by hand, step by step at random, as the tasks of two event loops
would.

A wait looks only when it has been woken. A message may be shown only after every older one of its sender that the
receive could have matched, and a sender's end only after all of those that were confirmed. No wait may be left asleep.
The arguments are a range of seeds.
"""

import random
import sys
import time

import numpy as np

import sennit
from sennit import ANY_PEER, _core

LARGE, EITHER_TAG = 40_000, 3
KINDS = ("receive",) * 5 + ("claim", "claim", "peek")


class Sender:
    def __init__(self, trial):
        self.endpoint = sennit.Endpoint(providers=trial.provider)
        self.number, self.open = trial.receiver.peers.insert(self.endpoint.address), True
        self.sent, self.unseen = 0, {}


class Wait:
    def __init__(self, trial, token):
        draw = trial.draw
        self.token, self.loop, self.kind = token, draw.choice((1, 2)), draw.choice(KINDS)
        self.source = draw.choice([ANY_PEER, *(sender.number for sender in trial.senders)])
        self.tag, self.ignore = draw.choice(trial.patterns)
        self.buffer = draw.choice(
            (trial.shared, np.zeros(LARGE, np.int64), np.zeros(draw.choice(trial.sizes), np.int64))
        )
        if self.kind != "receive":
            self.request = trial.receiver.peek(self.source, self.tag, self.ignore, claim=self.kind == "claim")
        else:
            self.request = trial.receiver.receive(self.source, self.tag, self.buffer, self.ignore)
        self.core = self.request._core

    def matches(self, tag):
        return (tag ^ self.tag) & ~self.ignore == 0


class Trial:
    def __init__(self, seed):
        self.draw = draw = random.Random(seed)
        self.provider, self.log = draw.choice(("shm", "udp")), []
        self.receiver = sennit.Endpoint(providers=self.provider, **draw.choice(({}, {"unexpected_messages": 16})))
        self.senders = [Sender(self), Sender(self)]
        self.patterns = draw.choice(([(1, 0)], [(1, 0), (2, 0), (0, EITHER_TAG)]))
        self.sizes, self.most_waits = draw.choice(((1,), (1, 500, LARGE))), draw.choice((2, 4, 12))
        self.shared, self.alarm = np.zeros(LARGE, np.int64), _core.Alarm()
        self.waits, self.awake, self.given_up, self.tokens = {}, set(), [], 0
        for sender in self.senders:  # So that each end is known at once.
            sender.endpoint.inject(self.receiver.address, 4, b"")
            self.receiver.receive(sender.number, 4, bytearray()).wait(30)

    def send(self, sender):
        tag, size = self.draw.choice(self.patterns[:2])[0], self.draw.choice(self.sizes)
        self.log.append(("send", sender.number, sender.sent, tag, size))
        sender.unseen[sender.sent] = (
            tag,
            sender.endpoint.send(self.receiver.address, tag, np.full(size, sender.sent, np.int64)),
        )
        sender.sent += 1

    def end(self, sender):
        if all(send.done() for _, send in sender.unseen.values()):
            self.log.append(("end", sender.number))
            sender.open = False
            sender.endpoint.close()

    def begin(self, wait):
        self.log.append(("begin", wait.token, wait.source, wait.tag, wait.ignore, wait.kind, wait.loop))
        wait.core.begin_wait()
        wait.core.resume()
        self.waits[wait.token] = wait
        self.awake.add(wait.token)

    def stop(self, wait):
        self.log.append(("stop", wait.token))
        wait.core.unsubscribe(wait.token)
        wait.core.end_wait()
        self.awake.discard(self.waits.pop(wait.token).token)

    def look(self, wait):
        wait.core.unsubscribe(wait.token)
        if wait.core.look(wait.loop) and wait.core.done:
            self.check(wait, wait.core.completion)
            return self.stop(wait)
        wait.core.subscribe(self.alarm, wait.token)
        if not wait.core.is_delayed():
            self.awake.discard(wait.token)

    def check(self, wait, done):
        self.log.append(("shown", wait.token, done.code, done.peer))
        if done.code == "no_message":
            return
        sender = next(each for each in self.senders if each.number == done.peer)
        due = [number for number, (tag, _) in sender.unseen.items() if wait.matches(tag)]
        if not done.ok and done.code != "truncated":
            assert not sender.open and not due, f"{done} came before messages {due}"
            return
        if wait.kind == "peek":
            return
        if wait.kind == "claim":
            wait.buffer = np.zeros(LARGE, np.int64)
            try:
                done = self.receiver.receive_claimed(done, wait.buffer).wait(30)
            except sennit.Truncated as error:
                done = error.completion
        number = int(wait.buffer[0])
        assert (wait.buffer[: done.size // 8] == number).all(), "a message is corrupt"
        assert [number] == due[:1], f"message {number} came, and {due[:1]} was due"
        del sender.unseen[number]

    def take_alarms(self):
        self.receiver._core.drain()
        while (token := self.alarm.first()) is not None:
            self.awake |= {token} & self.waits.keys()
            self.alarm.pop()

    def step(self, may_end):
        draw, way = self.draw, self.draw.random()
        sender = draw.choice(self.senders)
        if way < 0.15 and sender.open and not may_end:
            self.send(sender)
        elif way < 0.15 and sender.open:
            self.end(sender)
        elif way < 0.4 and len(self.waits) < self.most_waits:
            self.tokens += 1
            self.begin(self.given_up.pop() if self.given_up and draw.random() < 0.4 else Wait(self, self.tokens))
        elif way < 0.6 and self.waits:
            self.stop(wait := draw.choice(list(self.waits.values())))
            self.given_up = [*self.given_up[-2:], wait]
        elif way < 0.8 and self.awake:
            self.look(self.waits[draw.choice(sorted(self.awake))])
        elif way < 0.9:
            self.take_alarms()
        else:
            time.sleep(draw.choice((0, 1e-4)))

    def settle(self):
        """Lets the waits run, until none that could have a message is left."""

        def is_due(wait):
            return any(
                wait.source in (ANY_PEER, sender.number) and wait.matches(tag)
                for sender in self.senders
                for tag, _ in sender.unseen.values()
            )

        deadline = time.monotonic() + 20
        while stuck := [wait.token for wait in self.waits.values() if is_due(wait)]:
            assert time.monotonic() < deadline, f"waits {stuck} hang"
            self.take_alarms()
            for token in sorted(self.awake):
                self.look(self.waits[token])
            time.sleep(1e-4)

    def run(self):
        sending = self.draw.choice((20, 100, 600))
        for step in range(sending + 150):
            self.step(step >= sending)
            if self.draw.random() < 0.01:
                self.settle()
        while any(sender.unseen for sender in self.senders):
            self.tokens += 1
            self.begin(Wait(self, self.tokens))
            self.settle()
        for endpoint in (self.receiver, *(sender.endpoint for sender in self.senders)):
            endpoint.close()


for seed in range(int(sys.argv[1]), int(sys.argv[2])):
    trial = Trial(seed)
    try:
        trial.run()
    except BaseException:
        print(*trial.log[-40:], f"seed {seed}, over {trial.provider}", sep="\n")
        raise
print("OK")

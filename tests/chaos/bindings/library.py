"""The calls of a chaos worker (python.cpp), as asyncio tasks over the Python package."""

import asyncio
import random
import time

import numpy as np

import sennit

OUTCOMES = ["happened", "did not happen", "may have happened"]
EITHER_SIDE = 1 << 56  # What the receives ignore that take most of the worker's messages.
STAMP_BYTES = 32
IMPATIENT_S = 0.1


class Library:
    def __init__(self, roster, own, region):
        self.loop, self.endpoint = asyncio.new_event_loop(), sennit.Endpoint(roster[own])
        self.region = self.endpoint.register(region)
        self.key = self.region.remote.key
        for address in roster:
            self.endpoint.peers.insert(f"{address}@first")
        self.tasks, self.ended, self.news, self.claims, self.events = set(), [], asyncio.Event(), {}, []
        self.impatient, self.closing, self.just_closed, self.events_seen = 0, False, False, 0
        self.watchers = [self.loop.create_task(watcher) for watcher in (self.watch_events(), self.drop_landings())]

    def post(self, call, context, *arguments):
        try:
            task = self.loop.create_task(self.finish(context, call, getattr(self, call)(*arguments)))
        except sennit.Error as refusal:
            return refusal.code
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return "ok"

    async def finish(self, context, call, request):
        try:
            done = await request
            code = "no_message" if call == "peek" and done is None else "ok"
        except sennit.Error as error:
            done, code = error.completion, "canceled" if error.code == "closed" else error.code
        if call == "peek" and code == "ok":
            self.claims[context] = done
        if done is None:
            self.ended.append((context, code, int(code != "ok"), None, 0, 0, None))
        else:
            peer = None if done.peer == sennit.ANY_PEER else done.peer
            self.ended.append((context, code, OUTCOMES.index(done.outcome), peer, done.tag, done.size, done.immediate))
        self.news.set()

    def wait(self, most, seconds):
        if self.just_closed and self.tasks:
            self.loop.run_until_complete(asyncio.wait(self.tasks, timeout=1))
        self.just_closed = False
        timer = self.loop.call_later(0 if self.ended else seconds, self.news.set)
        self.news.clear()
        self.loop.run_until_complete(self.news.wait())
        timer.cancel()
        taken, self.ended = self.ended[:most], self.ended[most:]
        return taken

    def send(self, to, tag, data, immediate, copy):
        return self.endpoint.send(to, tag, bytes(data) if copy else data, immediate=immediate)

    def receive(self, source, tag, buffer, ignore):
        def post():
            return self.endpoint.receive(sennit.ANY_PEER if source is None else source, tag, buffer, ignore)

        return self.receive_impatiently(post, np.frombuffer(buffer, np.uint8)) if ignore == EITHER_SIDE else post()

    async def receive_impatiently(self, post, buffer):
        """Awaits the receive under timeouts so short that most attempts are cancelled, some while a message lands."""
        patient_from, done, stamps = time.monotonic() + IMPATIENT_S, None, set()
        events_before = self.events_seen

        self.impatient += 1
        try:
            while done is None and time.monotonic() < patient_from and not self.closing:
                try:
                    done = await asyncio.wait_for(post(), random.choice([0, 1e-4, 1e-3, 0.02]))
                except TimeoutError:
                    stamps.add(bytes(buffer[:STAMP_BYTES]))
        finally:
            self.impatient -= 1
        if done is None:
            done = await post()
        # An empty message overwrites no stamp, so only a peer's failure meanwhile tells that the stamp is another's.
        if stamps - {bytes(STAMP_BYTES), bytes(buffer[:STAMP_BYTES])} or (
            done.size == 0 and stamps - {bytes(STAMP_BYTES)} and self.events_seen != events_before
        ):
            buffer[done.size :] = 0  # A cancelled attempt had part of another message, whose sender then failed.
        return done

    async def become_patient(self):
        """A message that a cancelled receive has put back must be received again, or the close would drop it unseen."""
        self.closing, deadline = True, time.monotonic() + 0.3
        while self.impatient and time.monotonic() < deadline:
            await asyncio.sleep(1e-3)

    def peek(self, source, tag, ignore):
        return self.endpoint.peek(source, tag, ignore, claim=True)

    def receive_claimed(self, claim, buffer):
        return self.endpoint.receive_claimed(self.claims.pop(claim), buffer)

    def discard(self, claim):
        return self.endpoint.discard(self.claims.pop(claim))

    def place(self, peer: int, key: int, offset: int) -> sennit.RemoteAddress:
        self.endpoint.peers.forget_keys(peer)  # Each incarnation that chooses its key chooses another.
        return sennit.RemoteAddress(key, offset)

    def read(self, source, key, offset, buffer):
        return self.endpoint.read(source, self.place(source, key, offset), buffer)

    def write(self, to, key, offset, data):
        return self.endpoint.write(to, self.place(to, key, offset), data)

    def atomic(self, to, key, offset, op, operand, compare, result):
        async def store(request):
            fetched = await request
            if result:
                result[:] = fetched.tobytes()

        return store(
            self.endpoint.atomic(
                to,
                self.place(to, key, offset),
                sennit.Op(op),
                np.frombuffer(operand, np.uint64),
                np.frombuffer(compare, np.uint64) if compare else None,
                fetch=bool(result),
            )
        )

    async def watch_events(self):
        async for event in self.endpoint.events():
            self.keep(event)

    def keep(self, event):
        self.events.append((event.peer, event.reason))
        self.events_seen += 1

    async def drop_landings(self):
        while True:
            await self.endpoint.next_write()

    def next_event(self):
        """None tells the record that there is no event so far. So the library is asked too: `watch_events` runs only in
        `wait`."""
        if not self.events and (event := self.endpoint.next_event()):
            self.keep(event)
        return self.events.pop(0) if self.events else None

    def wind_down(self):
        for watcher in self.watchers:
            watcher.cancel()
        self.loop.run_until_complete(asyncio.wait(self.watchers))
        self.loop.run_until_complete(self.become_patient())

    def close(self):
        self.endpoint.close()
        self.just_closed = True

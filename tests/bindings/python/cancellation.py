"""Giving up on a receive, at any moment, loses no message and keeps their order."""

import asyncio
import contextlib
import random
import threading
import time
import unittest

import numpy as np

import sennit
from sennit import ANY_PEER


class Cancellation(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        self.sender, self.receiver = self.enterContext(sennit.Endpoint()), self.enterContext(sennit.Endpoint())

    def send(self, data, tag=1):
        return self.sender.send(self.receiver.address, tag, data)

    async def next_message(self, source=ANY_PEER):
        buffer = bytearray(9)
        return bytes(buffer[:(await asyncio.wait_for(self.receiver.receive(source, 1, buffer), 30)).size])

    async def cancel_after_matching(self, request, data):
        task = asyncio.ensure_future(request)
        await asyncio.sleep(0)
        self.send(data).wait()
        task.cancel()
        with self.assertRaises(asyncio.CancelledError):
            await task

    async def test_a_receive_that_timed_out_takes_no_later_message(self):
        for timeout in (0.01, 0):
            with self.assertRaises(asyncio.TimeoutError):
                await asyncio.wait_for(self.receiver.receive(ANY_PEER, 1, bytearray(9)), timeout)
        with contextlib.suppress(sennit.TimedOut):
            self.receiver.receive(ANY_PEER, 1, bytearray(9)).wait(0.01)
        self.send(b"first")
        self.assertEqual(await self.next_message(), b"first")

    async def test_awaiting_a_withdrawn_receive_posts_it_again(self):
        request = self.receiver.receive(ANY_PEER, 1, bytearray(9))
        with self.assertRaises(asyncio.TimeoutError):
            await asyncio.wait_for(request, 0.01)
        self.send(b"first")
        self.assertEqual((await request).size, 5)

    async def test_a_matched_message_goes_to_the_next_receive_ahead_of_later_ones(self):
        buffer = bytearray(9)
        await self.cancel_after_matching(self.receiver.receive(ANY_PEER, 1, buffer), b"first")
        buffer[:] = bytes(9)
        self.send(b"second")
        self.assertIsNone(await self.receiver.peek(ANY_PEER, 2))
        self.assertEqual((await self.receiver.peek(ANY_PEER, 1)).message_size, 5)
        self.assertEqual([await self.next_message(self.sender.address), await self.next_message()], [b"first", b"second"])

    async def test_a_matched_message_goes_to_a_receive_that_is_already_posted(self):
        first, buffer = self.receiver.receive(ANY_PEER, 1, bytearray(9)), bytearray(5)
        second = self.receiver.receive(ANY_PEER, 1, buffer)
        await self.cancel_after_matching(first, b"first")
        await asyncio.wait_for(second, 30)
        self.assertEqual(buffer, b"first")

    async def test_a_claim_that_nobody_saw_is_put_back(self):
        self.send(b"first")
        while await self.receiver.peek(ANY_PEER, 1) is None:
            await asyncio.sleep(0.001)
        task = asyncio.ensure_future(self.receiver.peek(ANY_PEER, 1, claim=True))
        task.cancel()
        await asyncio.wait([task])
        claimed, buffer = await self.receiver.peek(ANY_PEER, 1, claim=True), bytearray(5)
        await self.receiver.receive_claimed(claimed, buffer)
        self.assertEqual(buffer, b"first")

    async def test_every_message_arrives_once_and_in_order_under_random_timeouts(self):
        count, buffer = 400, np.empty(500_000, np.int32)

        def send_all():
            for number in range(count):
                self.send(np.full(random.choice((1, 1000, len(buffer))), number, np.int32)).wait()

        sending = asyncio.get_running_loop().run_in_executor(None, send_all)
        for expected in range(count):
            done = None
            while done is None:
                buffer[:1000] = -1
                task = asyncio.ensure_future(self.receiver.receive(ANY_PEER, 1, buffer))
                for _ in range(random.randrange(4)):
                    await asyncio.sleep(0)
                task.cancel()
                with contextlib.suppress(asyncio.CancelledError):
                    done = await task
            self.assertTrue((buffer[:done.size // 4] == expected).all())
        await sending

    def test_a_polling_loop_gets_every_message_once_and_in_order(self):
        shared = bytearray(1)
        for next_buffer in (lambda: shared, lambda: bytearray(1)):
            got = []
            while len(got) < 30:
                buffer = next_buffer()
                request = self.receiver.receive(ANY_PEER, 1, buffer)
                try:
                    request.wait(0 if len(got) % 3 == 0 else 30)
                    got.append(buffer[0])
                except sennit.TimedOut:  # Three come: one for the receive that was given up, and two more.
                    first, *_ = [self.send(bytes([len(got) + number])) for number in range(3)]
                    first.wait(30)
                    while not self.receiver.peek(ANY_PEER, 1).wait():
                        pass
            self.assertEqual(got, list(range(30)))

    def test_polling_with_random_timeouts_and_buffers_while_another_thread_sends(self):
        count, shared = 600, np.empty(200_000, np.int32)

        def send_all():
            for first in range(0, count, 3):
                for send in [self.send(np.full(random.choice((1, 1000, len(shared))), first + i, np.int32)) for i in range(3)]:
                    send.wait()

        sending = threading.Thread(target=send_all, daemon=True)
        sending.start()
        for expected in range(count):
            done = None
            while done is None:
                buffer = random.choice((shared, np.empty_like(shared)))
                request = self.receiver.receive(ANY_PEER, 1, buffer)
                with contextlib.suppress(sennit.TimedOut):
                    done = request.wait(random.choice((0, 0, 1e-5)))
                time.sleep(random.choice((0, 1e-4)))
                if random.random() < 0.3:
                    del request
            self.assertTrue((buffer[:done.size // 4] == expected).all())
        sending.join()

    def test_a_receive_that_is_kept_after_a_timeout_keeps_its_place(self):
        buffers = bytearray(1), bytearray(1)
        first = self.receiver.receive(ANY_PEER, 1, buffers[0])
        self.assertRaises(sennit.TimedOut, first.wait, 0)
        second = self.receiver.receive(ANY_PEER, 1, buffers[1])
        for data in (b"1", b"2"):
            self.send(data).wait(30)
        second.wait(30), first.wait(30)
        self.assertEqual(buffers, (b"1", b"2"))

    async def test_a_receive_that_is_dropped_after_a_poll_or_too_late_a_cancel_loses_nothing(self):
        polled = self.receiver.receive(ANY_PEER, 1, bytearray(9))
        self.assertFalse(polled.done())
        canceled = self.receiver.receive(ANY_PEER, 1, bytearray(9))
        for data in (b"first", b"second"):
            self.send(data).wait(30)
        self.assertFalse(canceled.cancel())
        del canceled, polled
        self.assertEqual([await self.next_message(), await self.next_message()], [b"first", b"second"])


unittest.main(failfast=True)

"""Giving up on a receive, at any moment, loses no message and keeps their order."""

import _thread
import asyncio
import contextlib
import ctypes
import gc
import itertools
import random
import signal
import threading
import time
import unittest
import unittest.mock
from collections.abc import Awaitable
from concurrent.futures import ThreadPoolExecutor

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
        return bytes(buffer[: (await asyncio.wait_for(self.receiver.receive(source, 1, buffer), 30)).size])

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

    async def test_no_task_overtakes_one_to_which_wait_for_is_bringing_an_older_message(self) -> None:
        region = self.receiver.allocate(1, np.uint8)

        async def note(request: Awaitable[sennit.Completion], seen: list[int | None], turns: int) -> None:
            for _ in range(turns):
                await asyncio.sleep(0)
            seen.append((await request).immediate)

        for writes, turns in itertools.product((False, True), (1, 2, 3)):
            seen: list[int | None] = []
            requests = []
            for number in range(2):
                if writes:
                    requests.append(self.receiver.next_write())
                    self.sender.write(self.receiver.address, region.remote, b"x", immediate=number).wait()
                else:
                    requests.append(self.receiver.receive(ANY_PEER, 1, bytearray(1)))
                    self.sender.send(self.receiver.address, 1, b"x", immediate=number).wait()
            await asyncio.gather(note(asyncio.wait_for(requests[0], 30), seen, 0), note(requests[1], seen, turns))
            self.assertEqual(seen, [0, 1], (writes, turns))

    async def test_gathered_writes_take_a_few_steps_each_though_some_tasks_are_cancelled(self) -> None:
        count, region = 200, self.receiver.allocate(1, np.uint8)
        for number in range(count):
            self.sender.write(self.receiver.address, region.remote, b"x", immediate=number).wait()
        with unittest.mock.patch.object(sennit.Request, "send", autospec=True, side_effect=sennit.Request.send) as step:
            tasks = [asyncio.ensure_future(self.receiver.next_write()) for _ in range(2 * count)]
            await asyncio.sleep(0)
            for task in tasks[1::2]:
                task.cancel()
            writes = await asyncio.wait_for(asyncio.gather(*tasks[::2]), 60)
        self.assertCountEqual([write.immediate for write in writes], range(count))
        self.assertLess(step.call_count, 20 * count)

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
        self.assertEqual(
            [await self.next_message(self.sender.address), await self.next_message()], [b"first", b"second"]
        )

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
            self.assertTrue((buffer[: done.size // 4] == expected).all())
        await sending

    def test_a_polling_loop_gets_every_message_once_and_in_order(self):
        self.poll_in_a_loop(lambda request: request.done())

    def test_so_does_one_whose_receives_are_kept_posted_after_their_timeouts(self):
        def poll(request):
            with contextlib.suppress(sennit.TimedOut):
                return request.wait(0)

        self.poll_in_a_loop(poll, keep_posted=True)

    def poll_in_a_loop(self, poll, **options):
        shared = bytearray(1)
        for next_buffer in (lambda: shared, lambda: bytearray(1)):
            got = []
            while len(got) < 30:
                buffer = next_buffer()
                request = self.receiver.receive(ANY_PEER, 1, buffer, **options)
                if poll(request) if len(got) % 3 == 0 else request.wait(30):
                    got.append(buffer[0])
                else:  # Three come: one for the receive that is about to be dropped, and two more.
                    first, *_ = [self.send(bytes([len(got) + number])) for number in range(3)]
                    first.wait(30)
                    while not self.receiver.peek(ANY_PEER, 1).wait():
                        pass
            self.assertEqual(got, list(range(30)))

    def test_a_wait_that_times_out_withdraws_its_receive_though_the_request_lives_on(self):
        shared, kept = bytearray(1), []
        for number in range(0, 30, 3):
            kept.append(self.receiver.receive(ANY_PEER, 1, shared))
            self.assertRaises(sennit.TimedOut, kept[-1].wait, 0)
            sends = [self.send(bytes([number + i])) for i in range(3)]
            while not self.receiver.peek(ANY_PEER, 1).wait():
                pass
            self.assertFalse(sends[0].done())
            for i in range(3):
                (kept[-1] if i == 1 else self.receiver.receive(ANY_PEER, 1, shared)).wait(30)
                self.assertEqual(shared[0], number + i)

    def test_polling_with_random_timeouts_and_buffers_while_another_thread_sends(self):
        self.poll_at_random(lambda request: request.wait(random.choice((0, 0, 1e-5))))

    def test_polling_by_done_with_a_new_request_each_time(self):
        self.poll_at_random(lambda request: request.wait() if request.done() else None)

    def poll_at_random(self, poll):
        count, shared = 600, np.empty(200_000, np.int32)

        def send_all():
            for first in range(0, count, 3):
                for send in [
                    self.send(np.full(random.choice((1, 1000, len(shared))), first + i, np.int32)) for i in range(3)
                ]:
                    send.wait()

        sending = threading.Thread(target=send_all, daemon=True)
        sending.start()
        for expected in range(count):
            done = None
            while done is None:
                buffer = random.choice((shared, np.empty_like(shared)))
                request = self.receiver.receive(ANY_PEER, 1, buffer)
                with contextlib.suppress(sennit.TimedOut):
                    done = poll(request)
                time.sleep(random.choice((0, 1e-4)))
                if random.random() < 0.3:
                    del request
            self.assertTrue((buffer[: done.size // 4] == expected).all())
        sending.join()

    def test_a_receive_that_is_kept_posted_after_a_timeout_keeps_its_place(self):
        buffers = bytearray(1), bytearray(1)
        first = self.receiver.receive(ANY_PEER, 1, buffers[0], keep_posted=True)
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

    async def test_a_receive_that_is_dropped_without_a_look_takes_no_message(self):
        self.receiver.receive(ANY_PEER, 1, bytearray(9))
        matched = self.receiver.receive(ANY_PEER, 1, bytearray(9))
        self.send(b"first").wait(30)
        del matched
        self.send(b"second")
        self.assertEqual([await self.next_message(), await self.next_message()], [b"first", b"second"])

    async def test_later_receives_move_up_when_an_earlier_one_is_given_up(self):
        for size in (1, 2_000_000):
            buffers = [np.zeros(size, np.uint8) for _ in range(4)]
            first, *others = [self.receiver.receive(ANY_PEER, 1, buffer) for buffer in buffers]
            self.send(np.full(size, 1, np.uint8)).wait(30)
            for number in (2, 3):
                self.send(np.full(size, number, np.uint8))
            first.close()
            await asyncio.wait_for(asyncio.gather(*others), 30)
            self.assertEqual([set(np.unique(buffer)) for buffer in buffers[1:]], [{1}, {2}, {3}])

    async def test_a_message_outlives_its_sender_and_the_next_at_that_address(self):
        address = self.sender.address
        await self.cancel_after_matching(self.receiver.receive(ANY_PEER, 1, bytearray(9)), b"first")
        self.sender.close()
        self.sender = self.enterContext(sennit.Endpoint(address))
        self.send(b"", tag=2)
        await self.receiver.receive(ANY_PEER, 2, bytearray())
        self.send(b"second")
        self.assertEqual([await self.next_message(address), await self.next_message()], [b"first", b"second"])

    async def test_a_counter_counts_each_message_once_and_no_withdrawal(self):
        counter = self.receiver.counter()
        self.assertRaises(sennit.TimedOut, self.receiver.receive(ANY_PEER, 1, bytearray(9), counter=counter).wait, 0)
        await self.cancel_after_matching(self.receiver.receive(ANY_PEER, 1, bytearray(9), counter=counter), b"first")
        buffers = bytearray(5), bytearray(5)
        for buffer in buffers:
            self.receiver.receive(ANY_PEER, 1, buffer, counter=counter)  # It goes on though it is dropped.
        self.assertEqual(counter.value, 1)
        self.send(b"later")
        counter.wait(2, 30)
        self.assertEqual((buffers, counter.value, counter.errors), ((b"first", b"later"), 2, 0))
        buffers[1].extend(b"The library has let go of it.")

    def test_a_counted_receive_stays_behind_one_that_moves_up(self):
        for is_dropped, has_matched in itertools.product((False, True), repeat=2):
            counter, buffers = self.receiver.counter(), (bytearray(1), bytearray(1))
            first, second = (
                self.receiver.receive(ANY_PEER, 1, bytearray(1)),
                self.receiver.receive(ANY_PEER, 1, buffers[0]),
            )
            counted = self.receiver.receive(ANY_PEER, 1, buffers[1], counter=counter)
            if is_dropped:
                del counted
            self.send(b"1").wait(30)
            if has_matched:
                self.send(b"2").wait(30)
            first.close()
            if not has_matched:
                self.send(b"2").wait(30)
            second.wait(30)
            counter.wait(1, 30)
            self.assertEqual(buffers, (b"1", b"2"))

    def test_and_behind_one_that_is_moved_out_of_a_shared_buffer(self):
        counter, shared, last = self.receiver.counter(), bytearray(1), bytearray(1)
        first, other = self.receiver.receive(ANY_PEER, 1, shared), self.receiver.receive(ANY_PEER, 2, shared)
        self.receiver.receive(ANY_PEER, 1, last, counter=counter)
        self.send(b"x", tag=2).wait(30)
        other.wait(30)
        self.send(b"1").wait(30)
        self.send(b"2").wait(30)
        first.wait(30)
        counter.wait(1, 30)
        self.assertEqual((shared, last), (b"1", b"2"))

    async def test_a_counted_receive_that_has_matched_moves_up(self):
        for is_dropped in (False, True):
            counter, buffer = self.receiver.counter(), bytearray(1)
            task = asyncio.ensure_future(self.receiver.receive(ANY_PEER, 1, bytearray(1)))
            await asyncio.sleep(0)
            counted = self.receiver.receive(ANY_PEER, 1, buffer, counter=counter)
            if is_dropped:
                del counted
            self.send(b"1").wait(30)
            self.send(b"2").wait(30)
            self.assertEqual(counter.value, 0)  # The task may yet give the older message back.
            task.cancel()
            await asyncio.wait_for(counter.reached(1), 30)
            self.assertEqual((buffer, await self.next_message(), counter.value), (b"1", b"2", 1))

    def test_a_message_that_its_counter_has_shown_does_not_come_again(self):
        counter = self.receiver.counter()
        with contextlib.closing(self.receiver.receive(ANY_PEER, 1, bytearray(1), counter=counter)):
            self.send(b"1")
            counter.wait(1, 30)
        self.assertEqual((self.receiver.peek(ANY_PEER, 1).wait(30), counter.value), (None, 1))

    def test_a_dropped_receive_copies_its_message_to_a_shared_buffer_as_it_is_counted(self):
        counter, shared = self.receiver.counter(), bytearray(1)
        with contextlib.closing(self.receiver.receive(ANY_PEER, 2, shared)):
            self.receiver.receive(ANY_PEER, 1, shared, counter=counter)
            self.send(b"1")
            counter.wait(1, 30)
            self.assertEqual(shared, b"1")

    async def test_a_counter_takes_no_message_from_another_threads_poll(self):
        counter = self.receiver.counter()
        with (
            ThreadPoolExecutor(1) as thread,
            contextlib.closing(self.receiver.receive(ANY_PEER, 1, bytearray(1), counter=counter)) as polled,
        ):
            self.assertFalse(polled.done())
            self.send(b"1").wait(30)
            self.assertEqual(thread.submit(lambda: counter.value).result(), 0)
        self.assertEqual((await self.next_message(), counter.value), (b"1", 0))

    async def test_a_task_may_poll_a_receive_and_then_have_another_wait_for_its_counter(self):
        counter = self.receiver.counter()
        polled = self.receiver.receive(ANY_PEER, 1, bytearray(1), counter=counter)
        self.assertFalse(polled.done())
        self.send(b"1")
        await asyncio.wait_for(asyncio.ensure_future(counter.reached(1)), 30)

    async def test_a_receive_that_is_given_up_after_a_recovery_is_not_counted(self):
        with sennit.join(manual=sennit.ManualLaunch(0, 1), survive=True, log="off") as job:
            counter = job.counter()
            tasks = [asyncio.ensure_future(job.receive(0, tag, bytearray(1), counter=counter)) for tag in (1, 2)]
            await asyncio.sleep(0)
            job.send(0, 1, b"1").wait(30)
            job.recover()
            while tasks:
                tasks[-1].cancel()
                with self.assertRaises(asyncio.CancelledError):
                    await tasks.pop()
            await asyncio.sleep(0)
            gc.collect()
            self.assertEqual((counter.value, counter.errors), (0, 0))

    def test_a_receive_that_a_senders_end_has_passed_keeps_its_message(self):
        other, counter, buffer = self.enterContext(sennit.Endpoint()), self.receiver.counter(), bytearray(1)
        first, address = self.receiver.receive(ANY_PEER, 1, bytearray(1)), self.sender.address
        self.receiver.receive(ANY_PEER, 1, buffer, counter=counter)
        last = self.receiver.receive(address, 1, bytearray(1))
        other.send(self.receiver.address, 1, b"o").wait(30)
        self.send(b"s").wait(30)
        self.sender.close()
        self.assertRaises(sennit.PeerFailed, last.wait, 30)
        first.close()
        counter.wait(1, 30)
        self.assertEqual(buffer, b"s")

    def test_a_peek_that_was_too_early_for_the_last_message_does_not_show_the_end_before_it(self):
        address = self.sender.address
        self.assertIsNone(self.receiver.peek(address, 1).wait(30))
        early = self.receiver.peek(address, 1)
        self.sender.inject(self.receiver.address, 1, b"1")
        self.sender.close()
        self.receiver.next_event(30)
        self.assertEqual(early.wait(30).message_size, 1)

    async def test_a_task_that_finds_a_count_reached_leaves_the_news_for_another(self):
        counter = self.receiver.counter()
        with unittest.mock.patch.object(sennit._loop, "_RECHECK_SECONDS", 1000):
            sleeper = asyncio.ensure_future(counter.reached(1))
            await asyncio.sleep(0)
            counter.add(1)
            await counter.reached(1)
            await asyncio.wait_for(sleeper, 30)

    def test_the_failure_of_a_claimed_message_is_not_its_senders_end(self):
        address, large = self.sender.address, bytes(1 << 20)
        self.send(large)
        later = self.send(b"later")
        while (claimed := self.receiver.peek(address, 1, claim=True).wait(30)) is None:
            pass
        with contextlib.closing(self.receiver.receive(address, 1, bytearray(9))):
            later.wait(30)
        self.sender.close()
        self.receiver.next_event(30)
        self.assertRaises(sennit.PeerFailed, self.receiver.receive_claimed(claimed, bytearray(large)).wait, 30)
        self.assertEqual(self.receiver.receive(address, 1, bytearray(9)).wait(30).size, 5)

    def test_a_lost_message_is_reported_in_its_place_though_its_receive_is_given_up(self):
        address, ways = self.sender.address, ("receive", "any peer", "peek", "claim", "moved up", "early claim")
        for tag, way in enumerate(ways):
            self.sender.inject(self.receiver.address, tag, b"1")
            self.send(b"lost", tag)
            self.sender.inject(self.receiver.address, tag, b"333")
            first = self.receiver.receive(address, tag, bytearray(9))
            if way == "moved up":
                ahead = first
            else:
                first.wait(30)
        self.sender.inject(self.receiver.address, len(ways), b"")
        self.receiver.receive(address, len(ways), bytearray()).wait(30)
        early = self.receiver.peek(address, ways.index("early claim"), claim=True)
        self.sender.close()
        self.receiver.next_event(30)
        for tag, way in enumerate(ways):
            with self.subTest(way):
                if way == "early claim":
                    early.close()
                elif way in ("peek", "claim"):
                    self.receiver.peek(address, tag, claim=way == "claim").close()
                elif way == "moved up":
                    behind = self.receiver.receive(address, tag, bytearray(9))
                    ahead.close()
                    self.assertEqual(behind.wait(30).size, 1)
                else:
                    self.receiver.receive(ANY_PEER if way == "any peer" else address, tag, bytearray(9)).close()
                with self.assertRaises(sennit.PeerFailed) as raised:
                    self.receiver.receive(address, tag, bytearray(9)).wait(30)
                self.assertEqual(raised.exception.completion.message_size, 4)
                self.assertEqual(self.receiver.receive(address, tag, bytearray(9)).wait(30).size, 3)

    async def test_a_cancelled_task_does_not_use_up_the_report_of_a_later_lost_message(self):
        self.sender.inject(self.receiver.address, 1, b"first")
        self.send(b"lost")
        self.sender.inject(self.receiver.address, 1, b"last")
        self.sender.inject(self.receiver.address, 2, b"")
        self.receiver.receive(ANY_PEER, 2, bytearray()).wait(30)
        self.sender.close()
        self.receiver.next_event(30)
        task = asyncio.ensure_future(self.receiver.receive(ANY_PEER, 1, bytearray(9)))
        task.cancel()
        with self.assertRaises(asyncio.CancelledError):
            await task
        self.assertEqual(await self.next_message(), b"first")
        with self.assertRaises(sennit.PeerFailed):
            await self.next_message()
        self.assertEqual(await self.next_message(), b"last")

    async def test_a_cancelled_peek_does_not_keep_the_report_of_a_lost_message(self):
        self.send(b"lost")
        self.sender.inject(self.receiver.address, 1, b"last")
        self.sender.inject(self.receiver.address, 2, b"")
        self.receiver.receive(ANY_PEER, 2, bytearray()).wait(30)
        self.sender.close()
        self.receiver.next_event(30)
        peek = self.receiver.peek(ANY_PEER, 1)
        with self.assertRaises(asyncio.TimeoutError):
            await asyncio.wait_for(peek, 0)
        with self.assertRaises(sennit.PeerFailed):
            await self.next_message()
        self.assertEqual(await self.next_message(), b"last")

    def test_threads_that_poll_for_the_same_messages_get_each_once(self):
        count, got = 3000, []

        def work():
            buffer, mine = np.zeros(1, np.int64), []
            got.append(mine)
            while sum(map(len, got)) < count and time.monotonic() < deadline:
                request = self.receiver.receive(ANY_PEER, 1, buffer)
                with contextlib.suppress(sennit.TimedOut):
                    request.wait(1e-4)
                    mine.append(int(buffer[0]))

        deadline, threads = time.monotonic() + 100, [threading.Thread(target=work, daemon=True) for _ in range(8)]
        for thread in threads:
            thread.start()
        for first in range(0, count, 10):
            for send in [self.send(np.full(1, first + i)) for i in range(10)]:
                send.wait(30)
        for thread in threads:
            thread.join()
        self.assertEqual(sorted(sum(got, [])), list(range(count)))
        self.assertEqual(got, [sorted(mine) for mine in got])

    def test_a_handler_that_raises_as_the_message_comes_loses_nothing(self):
        def handle(*_):
            self.send(b"first").wait(30)
            raise KeyboardInterrupt

        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, handle))
        request, buffer = self.receiver.receive(ANY_PEER, 1, bytearray(9)), bytearray(5)
        with self.assertRaises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            request.wait()
        self.receiver.receive(ANY_PEER, 1, buffer).wait(30)
        self.assertEqual(buffer, b"first")

    async def test_the_collector_may_free_a_receive_amid_a_batch_of_completions(self):
        self.addCleanup(gc.set_threshold, *gc.get_threshold())
        gc.set_threshold(1, 1, 1)
        for _ in range(20):
            arrival = asyncio.ensure_future(self.receiver.receive(ANY_PEER, 2, bytearray()))
            await asyncio.sleep(0)
            cycle = [self.receiver.receive(ANY_PEER, 1, bytearray(9))]
            cycle.append(cycle)
            cycle[0].done()
            self.send(b"", tag=2).wait(30), self.send(b"news").wait(30)
            del cycle
            await arrival
            gc.collect()
            self.assertEqual(await self.next_message(), b"news")

    def test_a_buffer_may_be_written_once_the_receive_that_filled_it_is_dropped(self):
        def drop_and_write():
            buffer = bytearray(5)
            request = self.receiver.receive(ANY_PEER, 1, buffer)
            self.send(b"first").wait(30)
            del request
            buffer[:] = b"wrong"
            self.receiver.receive(ANY_PEER, 1, buffer).wait(30)
            self.assertEqual(buffer, b"first")

        drop_and_write()
        endless = self.receiver.receive(ANY_PEER, 2, bytearray())
        taker = threading.Thread(target=self.assertRaises, args=(sennit.Canceled, endless.wait))
        taker.start()
        self.addCleanup(lambda: (endless.cancel(), taker.join()))
        for _ in range(200):
            drop_and_write()

    def test_two_receives_into_one_buffer_do_not_overwrite_each_others_messages(self):
        for size in (1, 2_000_000):
            for first_comes_early in (False, True):
                buffer, behind = np.zeros(size, np.uint8), np.zeros(1, np.uint8)
                first, later = self.receiver.receive(ANY_PEER, 1, buffer), self.receiver.receive(ANY_PEER, 1, behind)
                second, marker = (
                    self.receiver.receive(ANY_PEER, 2, buffer),
                    self.receiver.receive(ANY_PEER, 3, bytearray()),
                )
                self.send(np.full(size, 2, np.uint8), tag=2).wait(30), self.send(b"", tag=3), marker.wait(30)
                if first_comes_early:
                    self.send(np.full(size, 1, np.uint8)).wait(30)
                second.wait(30)
                if not first_comes_early:
                    self.send(np.full(size, 1, np.uint8)).wait(30)
                self.assertEqual(set(np.unique(buffer)), {2})
                self.send(bytes([3])), first.wait(30), later.wait(30)
                self.assertEqual((set(np.unique(buffer)), behind[0]), ({1}, 3))

    async def test_a_request_that_is_awaited_again_gets_a_waiting_message_however_short_the_timeout(self):
        request = self.receiver.receive(ANY_PEER, 1, bytearray(9))
        request.close()
        self.send(b"first")
        while not self.receiver.peek(ANY_PEER, 1).wait():
            pass
        self.assertEqual((await asyncio.wait_for(request, 1e-9)).size, 5)

    async def test_tasks_that_poll_for_the_same_messages_get_each_once_and_in_order(self):
        count, got = 1500, []

        def send_all():
            for first in range(0, count, 10):
                for send in [self.send(np.full(random.choice((1, 1, 50_000)), first + i)) for i in range(10)]:
                    send.wait(100)

        async def work(source):
            buffer, mine = np.zeros(50_000, np.int64), []
            got.append(mine)
            while sum(map(len, got)) < count:
                with contextlib.suppress(asyncio.TimeoutError):
                    await asyncio.wait_for(self.receiver.receive(source, 1, buffer), random.choice((1e-5, 1e-4, 1e-3)))
                    mine.append(int(buffer[0]))

        workers = [work(source) for source in (ANY_PEER, self.sender.address) * 4]
        await asyncio.wait_for(asyncio.gather(asyncio.to_thread(send_all), *workers), 100)
        self.assertEqual(sorted(sum(got, [])), list(range(count)))
        self.assertEqual(got, [sorted(mine) for mine in got])

    async def test_no_task_is_shown_a_later_message_while_another_may_give_an_earlier_one_back(self):
        buffers = bytearray(1), bytearray(1)
        first = asyncio.ensure_future(self.receiver.receive(ANY_PEER, 1, buffers[0]))
        await asyncio.sleep(0)
        second = self.receiver.receive(ANY_PEER, 1, buffers[1])
        self.send(b"1").wait(30), self.send(b"2").wait(30)
        first.cancel()
        await second
        self.assertEqual((buffers[1], await self.next_message()), (b"1", b"2"))

    async def test_tasks_that_are_always_cancelled_in_the_next_round_of_the_loop_still_get_messages(self):
        async def by_timeout(request):
            async with asyncio.timeout(1e-6):
                await request

        async def work(wait, rounds_late):
            buffer = bytearray(1)
            for _ in range(rounds_late):
                await asyncio.sleep(0)
            while len(got) < len(sends):
                with contextlib.suppress(asyncio.TimeoutError):
                    await wait(self.receiver.receive(ANY_PEER, 1, buffer))
                    got.append(buffer[0])

        self.receiver = self.enterContext(sennit.Endpoint(unexpected_messages=16))
        for _ in range(60):
            self.send(b"", tag=2)
        for wait in (by_timeout, lambda request: asyncio.wait_for(request, 1e-6)):
            for tasks in (2, 7):
                got, sends = [], [self.send(bytes([number])) for number in range(40)]
                await asyncio.wait_for(asyncio.gather(*(work(wait, late) for late in range(tasks))), 60)
                self.assertEqual(sorted(got), list(range(40)))

    def take(self, tag=1, ignore=0):
        buffer = bytearray(1)
        self.receiver.receive(ANY_PEER, tag, buffer, ignore).wait(30)
        return bytes(buffer)

    async def test_nor_is_a_thread_whatever_its_mask_and_whether_or_not_the_task_has_started(self):
        for starts in (True, False):
            task = asyncio.ensure_future(self.receiver.receive(ANY_PEER, 2, bytearray(1)))
            if starts:
                await asyncio.sleep(0)
            taken = asyncio.get_running_loop().run_in_executor(None, lambda: [self.take(0, 3), self.take(0, 3)])
            self.send(b"1", tag=2).wait(30), self.send(b"2").wait(30)
            time.sleep(0.2)
            task.cancel()
            self.assertEqual(await taken, [b"1", b"2"])

    async def test_a_poll_that_is_dropped_is_overtaken_by_no_other_poller_but_may_be_by_its_own(self):
        polled = self.receiver.receive(ANY_PEER, 1, bytearray(1))
        self.assertFalse(polled.done())
        await asyncio.sleep(0.01)
        taken = asyncio.get_running_loop().run_in_executor(None, lambda: [self.take(), self.take()])
        self.send(b"1").wait(30), self.send(b"2").wait(30)
        await asyncio.sleep(0.2)
        del polled
        self.assertEqual(await taken, [b"1", b"2"])

        polled = self.receiver.receive(ANY_PEER, 1, bytearray(1))
        self.assertFalse(polled.done())
        self.send(b"1").wait(30), self.send(b"2")
        self.assertEqual(await self.next_message(), b"2")

    async def test_a_task_that_is_not_cancelled_keeps_the_first_message_however_busy_its_loop(self):
        buffer = bytearray(1)
        task = asyncio.ensure_future(self.receiver.receive(ANY_PEER, 1, buffer))
        await asyncio.sleep(0)
        taken = asyncio.get_running_loop().run_in_executor(None, self.take)
        self.send(b"1").wait(30), self.send(b"2").wait(30)
        time.sleep(0.2)
        self.assertEqual((await taken, (await task).size, buffer), (b"2", 1, b"1"))

    async def test_a_receive_that_nobody_waits_for_holds_no_other_up(self):
        buffer = bytearray(1)
        first = self.receiver.receive(ANY_PEER, 1, buffer)
        self.send(b"1").wait(30), self.send(b"2")
        self.assertEqual((await asyncio.to_thread(self.take), (await first).size, buffer), (b"2", 1, b"1"))

    async def test_nor_does_a_task_hold_up_the_one_that_posted_its_receive_and_blocks_the_loop(self):
        buffer = bytearray(1)
        task = asyncio.ensure_future(self.receiver.receive(ANY_PEER, 1, buffer))
        await asyncio.sleep(0)
        self.send(b"1").wait(30), self.send(b"2")
        self.assertEqual((self.take(), (await task).size, buffer), (b"2", 1, b"1"))

    async def test_a_loop_that_is_blocked_until_its_tasks_follower_ends_fails_that_and_loses_nothing(self):
        def take_in_another_loop():
            asyncio.run(self.next_message())

        self.receiver = self.enterContext(sennit.Endpoint(peer_timeout="2s"))
        buffer = bytearray(1)
        for follower in (self.take, take_in_another_loop):
            task = asyncio.ensure_future(self.receiver.receive(ANY_PEER, 1, buffer))
            await asyncio.sleep(0)
            self.send(b"1").wait(30), self.send(b"2")
            with ThreadPoolExecutor(1) as thread, self.assertRaisesRegex(sennit.TimedOut, "has not run"):
                thread.submit(follower).result()
            self.assertEqual(((await task).size, buffer, await self.next_message()), (1, b"1", b"2"))

    async def test_the_end_of_a_sender_is_not_shown_while_a_task_may_give_its_last_message_back(self):
        def drain(source, claims):
            got, buffer = [], bytearray(1)
            with self.assertRaises(sennit.PeerFailed):
                while True:
                    if not claims:
                        self.receiver.receive(source, 1, buffer).wait(30)
                    elif (claimed := self.receiver.peek(source, 1, claim=True).wait(30)) is not None:
                        self.receiver.receive_claimed(claimed, buffer).wait(30)
                    else:
                        continue
                    got.append(bytes(buffer))
            return got

        for claims, has_polled in itertools.product((False, True), repeat=2):
            self.sender = self.enterContext(sennit.Endpoint())
            source = self.sender.address
            task = asyncio.ensure_future(self.receiver.receive(source, 1, bytearray(1)))
            await asyncio.sleep(0)
            self.send(b"1").wait(30)
            if has_polled:
                self.assertRaises(sennit.TimedOut, self.receiver.receive(source, 1, bytearray(1)).wait, 0)
            drained = asyncio.get_running_loop().run_in_executor(None, drain, source, claims)
            time.sleep(0 if has_polled else 0.2)
            self.sender.close()
            time.sleep(0.3)
            task.cancel()
            self.assertEqual(await drained, [b"1"])

    async def test_nor_is_an_end_that_was_kept_for_a_poller(self):
        source, buffer = self.sender.address, bytearray(1)
        first = self.receiver.receive(source, 1, bytearray(1))
        self.send(b"1").wait(30)
        self.assertRaises(sennit.TimedOut, self.receiver.receive(source, 1, bytearray(1)).wait, 0)
        self.sender.close()
        await asyncio.sleep(0.3)
        first.close()
        awaited = self.receiver.receive(source, 1, bytearray(1))  # It matches at once, and nobody has recorded that.
        with ThreadPoolExecutor(1) as thread:
            later = thread.submit(self.receiver.receive, source, 1, buffer).result()
            self.assertFalse(thread.submit(later.done).result())
            awaited.close()
            self.assertEqual((thread.submit(later.wait, 30).result().size, buffer), (1, b"1"))

    async def test_nor_is_an_end_that_a_wait_had_found_before_it_gave_up(self):
        source, buffer = self.sender.address, bytearray(1)
        task = asyncio.ensure_future(self.receiver.receive(source, 1, bytearray(1)))
        await asyncio.sleep(0)
        self.send(b"1").wait(30)
        with ThreadPoolExecutor(1) as thread:
            later = thread.submit(self.receiver.receive, source, 1, buffer).result()
            self.sender.close()
            self.assertRaises(sennit.TimedOut, thread.submit(later.wait, 0.3).result)
            task.cancel()
            await asyncio.wait([task])
            self.assertEqual((thread.submit(later.wait, 30).result().size, buffer), (1, b"1"))

    async def test_nor_is_an_end_that_a_peek_finds(self):
        def peek_until_found():
            while (found := self.receiver.peek(source, 1).wait(30)) is None:
                continue
            return found

        source = self.sender.address
        task = asyncio.ensure_future(self.receiver.receive(source, 1, bytearray(1)))
        await asyncio.sleep(0)
        self.send(b"1").wait(30)
        self.assertIsNone(self.receiver.peek(source, 1).wait(30))
        found = asyncio.get_running_loop().run_in_executor(None, peek_until_found)
        time.sleep(0.2)
        self.sender.close()
        time.sleep(0.3)
        task.cancel()
        self.assertEqual((await found).message_size, 1)

    async def test_but_a_blocked_loop_puts_the_news_off_for_no_longer_than_the_peer_timeout(self):
        self.receiver = self.enterContext(sennit.Endpoint(peer_timeout="2s"))
        source = self.sender.address
        task = asyncio.ensure_future(self.receiver.receive(source, 1, bytearray(1)))
        await asyncio.sleep(0)
        self.send(b"1").wait(30)
        with ThreadPoolExecutor(1) as thread, self.assertRaises(sennit.PeerFailed):
            later = thread.submit(self.receiver.receive, source, 1, bytearray(1)).result()
            self.sender.close()
            thread.submit(later.wait, 30).result()
        self.assertEqual((await task).size, 1)

    def test_a_claim_that_has_begun_to_move_up_keeps_its_message_when_it_no_longer_needs_to(self):
        other, buffer = self.enterContext(sennit.Endpoint()), bytearray(30_000_000)
        first = self.receiver.receive(ANY_PEER, 1, bytearray(1))
        link = self.receiver.receive(other.address, 0, bytearray(1), ignore=3)  # It overlaps both of the others.
        self.send(b"1").wait(30)
        self.send(b"2" * len(buffer), tag=2)
        while not self.receiver.peek(ANY_PEER, 2).wait(30):
            pass
        claim = self.receiver.peek(ANY_PEER, 2, claim=True)
        first.close(), link.close()
        self.receiver.receive_claimed(claim.wait(30), buffer).wait(30)
        self.assertEqual((buffer.count(b"2"), self.take()), (len(buffer), b"1"))

    def test_a_pause_of_both_does_not_fail_the_follower(self):
        self.receiver = self.enterContext(sennit.Endpoint(peer_timeout="4s"))
        polled, later = (self.receiver.receive(ANY_PEER, 1, bytearray(1)) for _ in range(2))
        self.assertFalse(polled.done())
        self.send(b"1").wait(30), self.send(b"2").wait(30)
        with ThreadPoolExecutor(1) as thread:
            self.assertFalse(thread.submit(later.done).result())
            ctypes.PyDLL(None).sleep(5)  # It keeps the GIL.
            self.assertFalse(thread.submit(later.done).result())
            polled.wait(30), thread.submit(later.wait, 30).result()

    async def test_many_tasks_behind_one_leader_are_each_woken_only_a_few_times(self):
        def counted(request):
            looks.append(request)
            return change_in(request)

        count, looks, change_in = 300, [], sennit.request.change_in
        self.enterContext(unittest.mock.patch("sennit.request.change_in", counted))
        self.receiver = self.enterContext(sennit.Endpoint(peer_timeout="60s"))
        polled, *later = (self.receiver.receive(ANY_PEER, 1, bytearray(1)) for _ in range(count))
        self.assertFalse(await asyncio.to_thread(polled.done))
        for send in [self.send(b"x") for _ in range(count)]:
            send.wait(30)
        results = asyncio.gather(*later)
        await asyncio.sleep(0.5)
        polled.wait(30)
        await results
        self.assertLess(len(looks), 3 * count)

    async def test_a_task_that_never_lets_its_loop_run_keeps_nothing_of_its_receives(self):
        gc.collect()
        objects = len(gc.get_objects())
        for _ in range(5000):
            self.receiver.receive(ANY_PEER, 1, bytearray(1)).close()
        gc.collect()
        self.assertLess(len(gc.get_objects()) - objects, 1000)

    async def test_a_message_that_went_back_is_not_cut_by_a_receive_that_is_given_up(self):
        await self.cancel_after_matching(self.receiver.receive(ANY_PEER, 1, bytearray(9)), b"first")
        self.receiver.receive(ANY_PEER, 1, bytearray(2))
        self.receiver.peek(ANY_PEER, 1, claim=True)
        self.send(b"second")
        self.assertEqual([await self.next_message(), await self.next_message()], [b"first", b"second"])

    async def test_a_truncation_is_reported_though_its_receive_is_given_up(self):
        short = self.receiver.receive(ANY_PEER, 1, bytearray(2))
        self.assertRaises(sennit.Truncated, self.send(b"first").wait, 30)
        del short
        self.receiver.peek(ANY_PEER, 1, claim=True)
        self.send(b"second")
        buffer = bytearray(9)
        with self.assertRaises(sennit.Truncated) as raised:
            self.receiver.receive(ANY_PEER, 1, buffer).wait(30)
        completion = raised.exception.completion
        self.assertEqual((buffer[: completion.size], completion.message_size), (b"fi", 5))
        self.assertEqual(await self.next_message(), b"second")

    def test_a_truncated_receive_moves_up_like_any_other(self):
        first, buffer = self.receiver.receive(ANY_PEER, 1, bytearray(9)), bytearray(1)
        second = self.receiver.receive(ANY_PEER, 1, buffer)
        self.send(b"1").wait(30)
        self.assertRaises(sennit.Truncated, self.send(b"second").wait, 30)
        first.close()
        self.assertEqual((second.wait(30).size, buffer), (1, b"1"))
        self.assertRaises(sennit.Truncated, self.take)

    async def test_and_gives_the_whole_message_back_if_it_is_cancelled_too(self):
        def receive_all(buffers):
            return asyncio.gather(
                *(self.receiver.receive(ANY_PEER, 1, buffer) for buffer in buffers), return_exceptions=True
            )

        messages = [b"the longest", b"shorter", b"end"]
        for sent in (1, 2, 3):
            gathered = receive_all([bytearray(len(message)) for message in messages])
            await asyncio.sleep(0)
            for message in messages[:sent]:
                self.send(message).wait(30)
            gathered.cancel()
            with self.assertRaises(asyncio.CancelledError):
                await gathered
            buffers = [bytearray(len(message)) for message in messages[:sent]]
            await asyncio.wait_for(receive_all(buffers), 30)
            self.assertEqual(buffers, messages[:sent])

    def test_a_claim_that_moves_up_gives_back_what_is_left_of_a_truncated_message(self):
        first, short = (
            self.receiver.receive(ANY_PEER, 1, bytearray(1)),
            self.receiver.receive(ANY_PEER, 1, bytearray(1)),
        )
        self.send(b"1").wait(30)
        self.assertRaises(sennit.Truncated, self.send(b"second").wait, 30)
        short.close()
        claim = self.receiver.peek(ANY_PEER, 1, claim=True)
        first.close()
        self.assertEqual(self.receiver.receive_claimed(claim.wait(30), bytearray(1)).wait(30).size, 1)
        self.assertRaises(sennit.Truncated, self.receiver.receive(ANY_PEER, 1, bytearray(9)).wait, 30)

    async def test_so_does_a_wait_that_is_interrupted_as_it_returns(self):
        for awaited in (False, True):
            short = self.receiver.receive(ANY_PEER, 1, bytearray(1))
            self.assertRaises(sennit.Truncated, self.send(b"long").wait, 30)
            with (
                unittest.mock.patch.object(short, "_result", side_effect=KeyboardInterrupt),
                self.assertRaises(KeyboardInterrupt),
            ):
                await short if awaited else short.wait(30)
            again = self.receiver.receive(ANY_PEER, 1, bytearray(9))
            with self.assertRaises(sennit.Truncated):
                await asyncio.wait_for(again, 30) if awaited else again.wait(30)
            self.assertIsNone(self.receiver.peek(ANY_PEER, 1).wait(30))

    def test_no_thread_overtakes_a_wait_whose_signal_came_before_its_message(self):
        def interrupt(*_):
            time.sleep(0.3)
            raise KeyboardInterrupt

        def compete():
            later = self.receiver.receive(ANY_PEER, 1, buffer)
            time.sleep(0.02)
            _thread.interrupt_main(signal.SIGUSR1)
            self.send(b"1").wait(30)
            self.send(b"2")
            later.wait(30)

        self.addCleanup(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, interrupt))
        first, buffer = self.receiver.receive(ANY_PEER, 1, bytearray(1)), bytearray(1)
        self.assertFalse(first.done())
        with ThreadPoolExecutor(1) as thread:
            thread.submit(int).result()  # The signal must not come while the thread is being started.
            with self.assertRaises(KeyboardInterrupt), contextlib.closing(first):
                thread.submit(compete)
                first.wait(30)
        self.assertEqual(buffer, b"1")

    async def test_nor_one_whose_signal_comes_as_it_returns(self):
        def interrupt():
            other.append(thread.submit(lambda: post().wait(30)))
            time.sleep(0.2)
            raise KeyboardInterrupt

        def receive():
            return self.receiver.receive(ANY_PEER, 1, bytearray(1))

        region = self.enterContext(self.receiver.register(bytearray(1)))
        for post, awaited in itertools.product((receive, self.receiver.next_write), (False, True)):
            for number in 1, 2:
                if post is receive:
                    self.sender.send(self.receiver.address, 1, b"x", immediate=number)
                else:
                    self.sender.write(self.receiver.address, region.remote, b"x", immediate=number).wait(30)
            first, other = post(), []
            with (
                ThreadPoolExecutor(1) as thread,
                unittest.mock.patch.object(first, "_result", interrupt),
                self.assertRaises(KeyboardInterrupt),
            ):
                await first if awaited else first.wait(30)
            self.assertEqual([other[0].result().immediate, post().wait(30).immediate], [1, 2])

    def test_a_write_is_taken_only_by_the_request_that_reports_it(self):
        with self.receiver.register(bytearray(1)) as region:
            given_up, never_waited_for = self.receiver.next_write(), self.receiver.next_write()
            self.assertRaises(sennit.TimedOut, given_up.wait, 0)
            for number in range(4):
                self.sender.write(self.receiver.address, region.remote, b"x", immediate=number).wait(30)
            requests = [self.receiver.next_write(), self.receiver.next_write(), never_waited_for, given_up]
            self.assertEqual([request.wait(30).immediate for request in requests], [0, 1, 2, 3])


unittest.main(failfast=True)

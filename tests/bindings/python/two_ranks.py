"""Both ranks of a job run these tests, in step."""

import asyncio
import concurrent.futures
import gc
import os
import signal
import threading
import unittest
import weakref

import numpy as np

import sennit

job = sennit.join()
other = 1 - job.rank


class InStep(unittest.TestCase):
    def tearDown(self):
        job.barrier()


class Messages(InStep):
    def test_land_in_the_array_itself(self):
        whole = np.zeros(3_000_000, np.int32)
        arrival = job.receive(sennit.ANY_PEER, 0x10, whole[1000:], ignore=0xF)
        job.send(other, 0x13, np.arange(2_000_000, dtype=np.int32)).wait()
        done = arrival.wait()
        self.assertEqual((done.peer, done.tag, done.size), (other, 0x13, 8_000_000))
        np.testing.assert_array_equal(whole[1000:2_001_000], np.arange(2_000_000))

    def test_a_watch_takes_no_message_and_ends_when_canceled(self):
        watch = job.watch(other)
        job.watch(other)  # This one is dropped at once.
        sent = job.send(other, 0, b"")
        job.receive(other, 0, bytearray()).wait()
        sent.wait()
        self.assertRaises(TimeoutError, watch.wait, 0)
        self.assertTrue(watch.cancel())
        self.assertRaises(sennit.Canceled, watch.wait)
        self.assertFalse(watch.cancel())

    def test_a_dropped_request_keeps_its_buffer_until_it_ends(self):
        array = np.full(1_000_000, 7.0)
        alive = weakref.ref(array)
        job.send(other, 1, array)
        del array
        gc.collect()
        self.assertIsNotNone(alive())
        job.barrier()
        got = np.empty(1_000_000)
        job.receive(other, 1, got).wait()
        self.assertTrue((got == 7).all())
        never = job.receive(job.rank, 99, bytearray())
        while alive() is not None:
            never.done()
        never.cancel()

    def test_a_pending_buffer_cannot_be_resized(self):
        buffer = bytearray(8)
        request = job.receive(other, 2, buffer)
        self.assertRaises(BufferError, buffer.extend, bytes(100))
        self.assertRaises(sennit.TimedOut, request.wait, 0.01)
        self.assertTrue(request.cancel())
        self.assertRaises(sennit.Canceled, request.wait)
        buffer.extend(bytes(100))

    def test_unfit_buffers_are_refused(self):
        self.assertRaises(ValueError, job.register, np.zeros(10)[::2])
        self.assertRaises(sennit.InvalidArgument, job.send, other, 3, np.zeros((3,) * 5)[::2, ::2, ::2, ::2, ::2])
        self.assertRaises(BufferError, job.receive, other, 3, b"read-only")
        self.assertRaises(TypeError, job.receive, other, 3, np.array([None]))
        self.assertRaises(sennit.InvalidArgument, job.send, 5, 3, b"")
        self.assertRaises(sennit.InvalidArgument, sennit.join, provider="udp")

    def test_truncation_raises_on_both_sides(self):
        for request in (job.receive(other, 4, bytearray(2)), job.send(other, 4, b"four")):
            with self.assertRaises(sennit.Truncated) as raised:
                request.wait()
            self.assertEqual(raised.exception.completion.peer, other)

    def test_inject_needs_no_receive_yet(self):
        job.inject(other, 5, b"abc")
        self.assertEqual(job.receive(other, 5, bytearray(9)).wait().size, 3)
        job.flush()

    def test_all_gather_takes_values_of_any_size(self):
        self.assertEqual(job.all_gather("x" * 1000 * job.rank), ["", "x" * 1000])


def ping(tag):
    for turn in range(200):
        got = np.empty(1, np.int64)
        yield job.receive(other, tag, got), job.send(other, tag, np.array([turn]))
        assert got[0] == turn


class Waiting(InStep):
    def test_threads_and_an_event_loop_share_the_job(self):
        def blocking(tag):
            for requests in ping(tag):
                for request in requests:
                    request.wait()

        async def awaiting(tag):
            for requests in ping(tag):
                await asyncio.gather(*requests)

        async def both():
            with concurrent.futures.ThreadPoolExecutor(3) as pool:
                threads = [asyncio.get_running_loop().run_in_executor(pool, blocking, 20 + i) for i in range(3)]
                await asyncio.gather(*threads, awaiting(30), awaiting(31))

        asyncio.run(both())

    def test_another_thread_runs_during_a_wait_and_ctrl_c_ends_it(self):
        request = job.receive(other, 6, bytearray(1))
        signal.signal(signal.SIGINT, signal.default_int_handler)
        with self.assertRaises(KeyboardInterrupt):
            threading.Timer(0.1, os.kill, (os.getpid(), signal.SIGINT)).start()
            request.wait()
        request.cancel()

    def test_a_shielded_receive_outlives_an_await_that_timed_out(self):
        async def main():
            request = job.receive(other, 7, bytearray(1))
            with self.assertRaises(asyncio.TimeoutError):
                await asyncio.wait_for(asyncio.shield(request), 0.02)
            await asyncio.to_thread(job.barrier)
            await job.send(other, 7, b"x")
            self.assertEqual((await request).size, 1)

        asyncio.run(main())


class RemoteMemory(InStep):
    def test_reads_writes_and_atomics(self):
        array = np.zeros(4, np.float32)
        with job.register(array) as region:
            theirs = job.all_gather(region.remote)[other]
            job.write(other, theirs, np.float32([1, 2, 3, 4])).wait()
            self.assertEqual(job.fetch_add(other, theirs + 4, 10, np.float32).wait(), 2)
            old = job.atomic(other, theirs + 8, sennit.Op.compare_swap, np.float32([8, 9]), compare=3).wait()
            self.assertEqual(list(old), [3, 4])
            job.atomic(other, theirs, sennit.Op.max, np.float32(5), fetch=False).wait()
            copy = np.empty_like(array)
            job.read(other, theirs, copy).wait()
            self.assertRaises(sennit.RemoteAccessError, job.read(other, theirs + 4, copy.copy()).wait)
            self.assertRaises(sennit.InvalidArgument, job.atomic, other, theirs, sennit.Op.sum, 1j)
            self.assertRaises(sennit.InvalidArgument, job.fetch_add, other, theirs, np.float32(1.5))
            self.assertRaises(sennit.InvalidArgument, job.fetch_add, other, theirs, 2**32, np.int32)
            self.assertRaises(
                sennit.InvalidArgument, job.atomic, other, theirs, sennit.Op.compare_swap, np.int32(7), 2**32 + 5
            )
            job.barrier()
        self.assertEqual([list(copy), list(array)], [[5, 12, 8, 4]] * 2)
        job.barrier()
        with self.assertRaises(sennit.RemoteAccessError) as raised:
            job.read(other, theirs, copy).wait()
        self.assertEqual((raised.exception.code, raised.exception.completion.outcome), ("bad_key", "did not happen"))


class Zlast(unittest.TestCase):
    """Classes run in the order of their names."""

    def test_a_peer_that_leaves_is_named(self):
        request = job.receive(other, 8, bytearray(1))
        job.barrier()
        if job.rank == 1:
            job.close()
            self.assertRaises(sennit.Canceled, request.wait)
            self.assertRaises(sennit.Closed, job.send, 0, 8, b"")
            return
        with self.assertRaises(sennit.PeerFailed) as raised:
            request.wait()
        self.assertEqual(raised.exception.completion.peer, 1)


unittest.main(failfast=True)

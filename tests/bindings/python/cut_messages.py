"""A sender dies while its large message lands, and the receive is given up. The program must hear of the loss before it
is given a later message of that sender. If there is none, it is as if the receive had never been posted."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

import sennit
from sennit import ANY_PEER

LARGE, READY = 1 << 20, 2


def send(receiver, *sizes):
    """Stops before the receiver has posted anything, so that the large message can match and cannot land."""
    endpoint = sennit.Endpoint(providers="udp", log="off")
    for size in sizes:
        (endpoint.send if int(size) == LARGE else endpoint.inject)(receiver, 1, bytes(int(size)))
    endpoint.send(receiver, READY, b"").wait()
    if sys.stdin.readline() == "close\n":
        endpoint.close()


class CutMessages(unittest.IsolatedAsyncioTestCase):
    def start(self, *sizes, closes=False):
        self.receiver = self.enterContext(sennit.Endpoint(providers="udp", log="off"))
        self.sender = self.enterContext(
            subprocess.Popen(
                [sys.executable, __file__, "send", self.receiver.address, *map(str, sizes)], stdin=subprocess.PIPE
            )
        )
        self.addCleanup(self.sender.kill)
        address = self.receiver.receive(ANY_PEER, READY, bytearray()).wait(30).address
        if closes:
            self.sender.stdin.write(b"close\n")
            self.sender.stdin.flush()
            with contextlib.suppress(sennit.PeerFailed):
                self.receiver.send(address, 1, b"").wait(30)  # It is refused once the sender closes.
        self.sender.send_signal(signal.SIGSTOP)
        os.waitpid(self.sender.pid, os.WUNTRACED)
        return address

    def receive(self, source=ANY_PEER):
        return self.receiver.receive(source, 1, bytearray(LARGE))

    def kill(self):
        self.sender.kill()
        while self.receiver.next_event(30).kind == "closing":
            pass

    def outcomes(self, requests):
        def outcome(request):
            try:
                return request.wait(30).size
            except sennit.PeerFailed as error:
                return "lost", error.completion.message_size

        return list(map(outcome, requests))

    def test_a_receive_that_has_matched_a_later_message_moves_up(self):
        for named in (False, True):
            address = self.start(LARGE, 2)
            first, second, third = (self.receive(address if named else ANY_PEER) for _ in range(3))
            self.kill()
            first.close()
            self.assertEqual(self.outcomes([second, third]), [("lost", LARGE), 2])

    def test_the_receive_that_was_cut_off_moves_up_too(self):
        for named in (False, True):
            address = self.start(1, LARGE, 3)
            first, *others = (self.receive(address if named else ANY_PEER) for _ in range(3))
            self.kill()
            first.close()
            self.assertEqual(self.outcomes(others), [1, ("lost", LARGE)])
            self.assertEqual(self.outcomes([self.receive()]), [3])

    def test_the_later_message_has_gone_back(self):
        self.start(LARGE, 2)
        first, second = self.receive(), self.receive()
        second.close()
        self.kill()
        first.close()
        self.assertEqual(self.outcomes(self.receive() for _ in range(2)), [("lost", LARGE), 2])

    def test_the_later_message_was_adopted(self):
        self.start(LARGE, 2, closes=True)
        first = self.receive()
        self.kill()
        first.close()
        self.assertEqual(self.outcomes(self.receive() for _ in range(2)), [("lost", LARGE), 2])

    async def test_a_thread_does_not_pass_a_task_that_may_yet_be_cancelled(self):
        self.start(LARGE, 2)
        task = asyncio.ensure_future(self.receive())
        await asyncio.sleep(0)
        with ThreadPoolExecutor(1) as thread:
            second = thread.submit(self.receive).result()
            self.kill()
            outcomes = thread.submit(self.outcomes, [second])
            time.sleep(0.2)
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)
            self.assertEqual(outcomes.result(), [("lost", LARGE)])

    def test_the_failure_of_a_last_message_does_not_pass_one_that_goes_back(self):
        for named in (False, True):
            address = self.start(1, LARGE)
            first, second = (self.receive(address if named else ANY_PEER) for _ in range(2))
            self.kill()
            first.close()
            self.assertEqual(self.outcomes([second]), [1])

    def test_a_cut_keeps_its_place_if_it_goes_back_together_with_a_later_message(self):
        for named, spare in ((False, 0), (False, 1), (True, 0), (True, 1)):
            address = self.start(LARGE, 2, 3)
            source = address if named else ANY_PEER
            first, second, third, *others = (self.receive(source) for _ in range(3 + spare))
            third.close()
            self.kill()
            first.close()
            others += (self.receive(source) for _ in range(2 - spare))
            self.assertEqual(self.outcomes([second, *others]), [("lost", LARGE), 2, 3])

    def test_a_last_message_fails_no_receive_from_any_peer(self):
        self.start(LARGE)
        first, second = self.receive(), self.receive()
        self.kill()
        first.close()
        self.assertRaises(sennit.TimedOut, second.wait, 0.1)


if sys.argv[1:2] == ["send"]:
    send(*sys.argv[2:])
else:
    unittest.main()

"""The interface for services: endpoints that know each other only by address."""

import ast
import asyncio
import pathlib
import signal
import socket
import unittest

import numpy as np

import sennit
from sennit import ANY_PEER


class Endpoints(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        self.server, self.client = self.enterContext(sennit.Endpoint()), self.enterContext(sennit.Endpoint())

    async def test_a_server_answers_a_client_that_it_has_never_heard_of(self):
        answer = self.client.receive(self.server.address, 2, bytearray(2))
        self.client.send(self.server.address, 1, b"hi", immediate=7)
        done = await self.server.receive(ANY_PEER, 1, bytearray(2))
        self.assertEqual((done.peer, done.address, done.immediate), (self.client.address, self.client.address, 7))
        await self.server.send(done.peer, 2, b"ho")
        self.assertEqual(((await answer).peer, (await answer).address), (0, self.server.address))

    async def test_a_result_does_not_keep_a_number_that_has_changed_hands(self) -> None:
        number, region = self.server.peers.insert(self.client.address), self.server.allocate(1, np.uint8)
        request = self.server.receive(ANY_PEER, 1, bytearray(2))
        await self.client.send(self.server.address, 1, b"hi")
        await self.client.write(self.server.address, region.remote, b"x", immediate=1)
        self.server.peers.remove(number)
        self.assertEqual(self.server.peers.insert("127.0.0.1:9"), number)
        self.assertEqual([(await each).peer for each in (request, self.server.next_write())], [self.client.address] * 2)

    def test_a_withdrawn_receive_does_not_listen_to_the_next_owner_of_its_number(self) -> None:
        other = self.enterContext(sennit.Endpoint())
        request = self.server.receive(self.client.address, 1, bytearray(2))
        self.assertRaises(sennit.TimedOut, request.wait, 0)
        self.server.peers.remove(0)
        self.assertEqual(self.server.peers.insert(other.address), 0)
        for sender in other, self.client:
            sender.inject(self.server.address, 1, b"hi")
        self.assertEqual(request.wait(30).address, self.client.address)
        self.server.receive(0, 1, bytearray(2)).wait(30)

    def test_a_withdrawn_receive_follows_a_peer_that_restarts_and_is_then_removed(self) -> None:
        successor, other = self.enterContext(sennit.Endpoint()), self.enterContext(sennit.Endpoint())
        request = self.server.receive(self.client.address, 1, bytearray(2))
        self.assertRaises(sennit.TimedOut, request.wait, 0)
        self.server.peers.restarted(0, successor.identity)
        self.server.peers.remove(0)
        self.assertEqual(self.server.peers.insert(other.address), 0)
        for sender in other, successor:
            sender.inject(self.server.address, 1, b"hi")
        self.assertEqual(request.wait(30).address, successor.address)
        self.server.receive(0, 1, bytearray(2)).wait(30)

    def test_a_receive_stays_with_a_replaced_peer_whenever_its_wait_times_out(self) -> None:
        for times_out_first in True, False:
            first, heir = self.enterContext(sennit.Endpoint()), self.enterContext(sennit.Endpoint())
            peer = self.server.peers.insert(first.address)
            request = self.server.receive(first.address, 1, bytearray(2))
            if times_out_first:
                self.assertRaises(sennit.TimedOut, request.wait, 0)
            self.server.peers.replace(peer, heir.address)
            self.assertRaises(sennit.TimedOut, request.wait, 0)
            for sender in heir, first:
                sender.inject(self.server.address, 1, b"hi")
            self.assertEqual(request.wait(30).address, first.address)
            self.server.receive(peer, 1, bytearray(2)).wait(30)

    def test_a_confirmed_message_follows_its_senders_number_through_many_restarts(self) -> None:
        request, buffer = self.server.receive(self.client.address, 1, bytearray(3)), bytearray(3)
        self.client.send(self.server.address, 1, b"old").wait(30)
        for _ in range(3):
            self.server.peers.restarted(0, self.enterContext(sennit.Endpoint()).identity)
        request.close()
        self.server.receive(0, 1, buffer).wait(30)
        self.assertEqual(buffer, b"old")

    async def test_closing_ends_the_waits_for_a_counter(self) -> None:
        counter = self.server.counter()
        counter.add(1)
        waits = [asyncio.ensure_future(each) for each in (counter.reached(2), asyncio.to_thread(counter.wait, 2, 30))]
        await asyncio.sleep(0)
        self.server.close()
        for wait in waits:
            with self.assertRaises(sennit.Closed):
                await asyncio.wait_for(wait, 30)
        await counter.reached(1)

    def test_the_address_vector_numbers_addresses(self):
        peers = self.client.peers
        self.assertEqual([peers.insert("localhost:9"), peers.insert("127.0.0.1:9"), len(peers)], [0, 0, 1])
        peers.replace(0, "[::1]:10")
        self.assertEqual([peers.address_of(0), peers.find("127.0.0.1:9")], ["[::1]:10", None])
        peers.remove(0)
        self.assertRaises(sennit.InvalidArgument, peers.insert, "no port")
        self.assertRaises(sennit.InvalidArgument, self.client.receive, -1, 1, bytearray())

    def test_an_identity_survives_text_and_bytes(self) -> None:
        identity = self.server.identity
        self.assertEqual(identity.address, self.server.address)
        self.assertEqual([sennit.Identity.parse(form) for form in (f"{identity}\r\n", bytes(identity))], [identity] * 2)
        for damaged in str(identity)[:-1], bytes(identity)[:-1], b"127.0.0.1:40000@5f0c9a31d2e47b68":
            self.assertRaisesRegex(sennit.InvalidArgument, "is no identity", sennit.Identity.parse, damaged)
        peer = self.client.peers.insert(str(identity))
        self.assertEqual(self.client.peers.insert(identity.address), peer)
        self.assertEqual(self.client.peers.identity_of(peer), identity)

    def test_restarted_takes_an_identity_and_shuts_the_old_life_out(self) -> None:
        peer, successor = self.client.peers.insert(self.server.identity), self.enterContext(sennit.Endpoint())
        with self.assertRaisesRegex(sennit.InvalidArgument, r"restarted\(peer, identity\)"):
            self.client.peers.restarted(peer, successor.address)
        self.client.peers.restarted(peer, successor.identity)
        arrival = self.client.receive(ANY_PEER, 1, got := bytearray(3))
        self.assertRaises(sennit.WrittenOff, self.server.send(self.client.identity, 1, b"old").wait)
        successor.send(self.client.address, 1, b"new").wait()
        self.assertEqual((arrival.wait().peer, got), (peer, b"new"))

    def test_a_message_that_was_handed_back_stays_at_its_senders_old_address(self) -> None:
        address = self.server.address
        peer, successor = self.client.peers.insert(address), self.enterContext(sennit.Endpoint())
        given_up = self.client.receive(peer, 1, bytearray(3))
        self.server.send(self.client.address, 1, b"old").wait()
        given_up.close()
        self.server.close()
        self.client.peers.replace(peer, successor.address)
        self.assertIsNone(self.client.peek(peer, 1).wait())
        self.assertEqual(self.client.receive(ANY_PEER, 1, got := bytearray(3)).wait(60).address, address)
        self.assertEqual(got, b"old")

    def test_a_view_of_an_allocated_region_outlives_the_region_and_its_endpoint(self) -> None:
        region = self.server.allocate((1000, 1000), np.float32)
        view, remote = region.array[1, :3], region.remote
        region.array += 1
        self.client.write(self.server.address, remote + 4004, np.float32([7])).wait()
        del region
        self.assertRaises(
            sennit.RemoteAccessError, self.client.write(self.server.address, remote + 4000, bytes(4)).wait
        )
        self.server.close()
        view += 1
        self.assertEqual(list(view), [2, 8, 2])

    def test_allocate_takes_what_numpy_does(self) -> None:
        for shape, dtype in (3, "u1"), ((), "i8"), ((0, 2), "f4"), (2, "i4,f8"), (2, "(3,)f4"), (2, "M8[s]"):
            with self.server.allocate(shape, dtype) as region:
                zeros = np.zeros(shape, dtype)
                self.assertEqual((region.array.shape, region.array.dtype), (zeros.shape, zeros.dtype))
            self.assertEqual(region.array.tobytes(), zeros.tobytes())
        self.assertRaises(ValueError, self.server.allocate, -1)
        self.assertRaises(TypeError, self.server.allocate, 1, object)

    def test_an_array_on_a_gpu_is_refused_as_such(self) -> None:
        for members in {"__cuda_array_interface__": {}}, {"__dlpack_device__": lambda _: (2, 0)}:
            array = type("DeviceArray", (), members)()
            for call in self.client.send, self.client.inject, self.client.receive:
                self.assertRaisesRegex(sennit.InvalidArgument, "GPU", call, self.server.address, 1, array)
            self.assertRaisesRegex(sennit.InvalidArgument, "GPU", self.client.register, array)
        self.assertRaises(
            TypeError, self.client.register, type("HostArray", (), {"__dlpack_device__": lambda _: (1, 0)})()
        )

    async def test_peek_claims_a_message_of_unknown_size(self):
        self.assertIsNone(await self.server.peek(ANY_PEER, 1))
        sends = [self.client.send(self.server.address, 1, data) for data in (b"dropped", bytes(300_000))]
        for take in (self.server.discard, lambda seen: self.server.receive_claimed(seen, bytearray(seen.message_size))):
            while (claimed := await self.server.peek(ANY_PEER, 1, claim=True)) is None:
                await asyncio.sleep(0.001)
            done = await take(claimed)
        self.assertEqual(done.size, 300_000)
        await asyncio.gather(*sends)

    async def test_counters_count_operations_and_remote_accesses(self):
        landed, read, written = self.server.counter(), self.server.counter(), self.client.counter()
        self.server.count_remote_accesses(reads=read)
        memory, place = np.zeros(2), sennit.RemoteAddress(key=42)
        self.client.peers.insert(f"{self.server.address}@first")
        with self.server.register(memory, key=42, counter=landed):
            waiting = asyncio.gather(landed.reached(2), self.server.next_write())
            await asyncio.sleep(0)
            self.client.write(self.server.address, place, np.ones(1), counter=written)
            self.client.write(self.server.address, place + 8, np.ones(1), counter=written, immediate=5)
            self.assertEqual((await waiting)[1].immediate, 5)
            written.wait(2)
            await self.client.read(self.server.address, place, np.empty(2))
            await read.reached(1)
        self.assertEqual(list(memory), [1, 1])
        self.assertRaises(sennit.TimedOut, landed.wait, 3, 0.01)
        self.client.write(self.server.address, place, np.ones(1), counter=written)
        with self.assertRaises(sennit.RemoteAccessError):
            await written.reached(3)
        self.assertEqual((written.value, written.errors), (2, 1))

    async def test_events_name_a_client_that_leaves_and_end_with_the_endpoint(self):
        self.client.send(self.server.address, 1, b"")
        await self.server.receive(ANY_PEER, 1, bytearray())
        self.assertIsNone(self.server.next_event())
        address = self.client.address
        asyncio.get_running_loop().call_later(0.01, self.client.close)
        async for event in self.server.events():
            self.assertEqual((event.kind, event.address), ("closed", address))
            self.server.close()


class Flushing(unittest.TestCase):
    def test_a_flush_hears_of_a_failure_that_another_reports_meanwhile(self):
        """The signal's handler stands for a second thread, which runs while the first is between two of its waits."""
        with (
            sennit.Endpoint(providers="udp", peer_timeout="3s") as endpoint,
            socket.socket(type=socket.SOCK_DGRAM) as silent,
        ):
            silent.bind(("127.0.0.1", 0))
            signal.signal(signal.SIGALRM, lambda *_: self.assertRaises(sennit.PeerFailed, endpoint.flush))
            endpoint.inject(f"127.0.0.1:{silent.getsockname()[1]}", 1, b"lost")
            signal.alarm(1)
            self.assertRaises(sennit.PeerFailed, endpoint.flush)
            endpoint.flush()


class Stubs(unittest.TestCase):
    def test_they_declare_exactly_the_members_that_the_module_has(self):
        stubs = ast.parse(pathlib.Path(sennit.__file__).with_name("_core.pyi").read_text())
        for stub in (node for node in stubs.body if isinstance(node, ast.ClassDef)):
            declared = {getattr(node, "name", None) or node.target.id for node in stub.body}
            present = set(vars(getattr(sennit._core, stub.name))) - ({"name"} - declared)
            if "__members__" in present:
                present.remove("value")
            self.assertEqual({name for name in declared ^ present if not name.startswith("_")}, set(), stub.name)


unittest.main(failfast=True)

"""Every rank of a job runs these tests, in step."""

import array
import asyncio
import faulthandler
import gc
import threading
import unittest

import numpy as np
from numpy.testing import assert_array_equal

import sennit

job = sennit.join()
world, rank, size = job.world, job.rank, job.size


def rows_of(member, rows=None, dtype=np.float64):
    return np.random.default_rng(member).integers(0, 100, (2 * size if rows is None else rows, 3)).astype(dtype)


class Results(unittest.TestCase):
    def test_numbers_give_numbers(self):
        self.assertEqual(world.all_reduce(rank), sum(range(size)))
        self.assertEqual(world.broadcast(0.5 * rank, root=2), 1.0)
        self.assertEqual(world.reduce(rank, sennit.Op.max, root=1), size - 1 if rank == 1 else None)
        assert_array_equal(world.all_gather(rank), range(size))
        self.assertIsNone(world.barrier())

    def test_a_broadcast_overwrites_any_writable_buffer(self):
        for buffer in bytearray([rank, 0]), array.array("d", [rank, 0]), memoryview(bytearray([rank, 0])):
            world.broadcast(buffer, root=2)
            self.assertEqual(list(buffer), [2, 0])

    def test_bytes_keep_their_zeros(self):
        self.assertEqual(world.broadcast(bytes([rank, 0]), root=2), b"\2\0")
        self.assertEqual(
            list(map(bytes, world.all_gather(bytes([rank, 0])))), [bytes([member, 0]) for member in range(size)]
        )

    def test_a_wait_that_runs_out_does_not_hide_the_end_that_another_has_seen(self):
        request = world.async_all_reduce(1)
        call = request._call

        class Slow:
            def wait(self, _):
                request._call = call
                (other := threading.Thread(target=request.wait)).start()
                other.join()

        request._call = Slow()
        self.assertTrue(request.done())

    def test_even_blocks_of_every_type(self):
        for dtype in (np.int8, np.uint16, np.int64, np.float32, np.complex128):
            everyone = np.stack([rows_of(member, dtype=dtype) for member in range(size)])
            mine, own, total = everyone[rank], slice(2 * rank, 2 * rank + 2), everyone.sum(0, dtype=dtype)
            assert_array_equal(world.all_reduce(mine), total)
            assert_array_equal(world.all_reduce(mine.T), total.T)
            assert_array_equal(world.reduce_scatter(mine), total[own])
            assert_array_equal(world.gather(mine, 1), everyone if rank == 1 else None)
            assert_array_equal(world.scatter(mine, np.empty((2, 3), dtype), 1), everyone[1, own])
            assert_array_equal(world.all_to_all(mine), np.concatenate(everyone[:, own]))

    def test_operations_mean_what_numpys_do_in_groups_of_any_size(self):
        names = dict(
            sum="add",
            product="multiply",
            min="minimum",
            max="maximum",
            logical_or="logical_or",
            logical_and="logical_and",
            logical_xor="logical_xor",
            bit_or="bitwise_or",
            bit_and="bitwise_and",
            bit_xor="bitwise_xor",
        )
        for group in (world, world.split(rank)):
            for dtype in map(np.dtype, "? i1 u1 i2 u2 i4 u4 i8 u8 f2 f4 f8 c8 c16".split()):
                choices = {"b": [0, 1], "f": [0, 1, -2, np.inf, np.nan], "c": [0, 1j, 2 - 1j]}.get(
                    dtype.kind, [0, 1, -1, 127, 2**62]
                )
                everyone = np.random.default_rng(0).choice(choices, (group.size, 500)).astype(dtype)
                for name in list(names)[: {"f": 4, "c": 2}.get(dtype.kind)]:
                    with np.errstate(all="ignore"):
                        expected = getattr(np, names[name]).reduce(everyone).astype(dtype)
                    got = group.all_reduce(everyone[group.rank], getattr(sennit.Op, name))
                    assert_array_equal(got, expected, f"{name} of {dtype}")
                    if np.dtype(dtype).kind == "b":  # A true that is not 1 would wrap around in a larger group.
                        assert_array_equal(got.view("u1"), expected.view("u1"), name)

    def test_an_average_is_the_sum_divided_once(self):
        for dtype in (np.float16, np.float32, np.float64, np.complex64):
            for rows in (size, 20_000 * size):
                everyone = np.stack([rows_of(member, rows, dtype) for member in range(size)])
                total = everyone.sum(0, dtype=dtype)
                mean = (total.view(total.real.dtype) / total.real.dtype.type(size)).view(dtype)
                assert_array_equal(world.all_reduce(everyone[rank], "average"), mean)
                assert_array_equal(world.reduce(everyone[rank], "average", 2), mean if rank == 2 else None)
                assert_array_equal(world.reduce_scatter(everyone[rank], "average"), np.split(mean, size)[rank])

    def test_bfloat16_is_reduced_as_its_bits(self):
        def bits(value):
            return (np.full(100, value, np.float32).view(np.uint32) >> 16).astype(np.uint16)

        assert_array_equal(world.all_reduce(bits(rank).view(sennit.bfloat16)).view(np.uint16), bits(sum(range(size))))

    def test_only_the_members_make_a_subgroup(self):
        if rank in (1, 3):
            assert_array_equal(world.subgroup([3, 1], label=7).all_gather(rank), [3, 1])
        self.assertRaises(sennit.InvalidArgument, world.subgroup, [(rank + 1) % size], 8)

    def test_ranks_that_list_a_subgroup_differently_are_not_in_one_group(self):
        members = [0, 1, 2] if rank != 2 else [1, 0, 2]
        if rank in members:
            group = world.subgroup(members, label=9)
            gathering = group.async_all_gather(rank)
            self.assertRaises((sennit.TimedOut, sennit.PeerFailed), gathering.wait, 0.5)
            group.abort()

    def test_uneven_blocks(self):
        counts = range(size)
        whole = np.concatenate([rows_of(member, member) for member in counts])
        assert_array_equal(world.all_gather(rows_of(rank, rank), counts=counts), whole)
        assert_array_equal(world.scatter(whole, np.empty((rank, 3)), counts=counts), rows_of(rank, rank))
        assert_array_equal(world.reduce_scatter(whole, counts=counts), size * rows_of(rank, rank))
        got = world.all_to_all(whole + rank, send_counts=counts, receive_counts=[rank] * size)
        assert_array_equal(got, np.concatenate([rows_of(rank, rank) + member for member in counts]))

    def test_an_operation_of_ones_own_keeps_rank_order(self):
        data = np.full(100_000, str(rank), "U8")
        self.assertEqual(set(world.all_reduce(data, np.char.add)), {"".join(map(str, range(size)))})

    def test_requests_can_be_awaited_or_dropped(self):
        in_place = np.ones(1_000_000)
        world.async_all_reduce(np.ones(1_000_000), np.hypot)
        gc.collect()

        async def both():
            return await asyncio.gather(world.async_all_reduce(in_place, out=in_place), world.async_all_gather(rank))

        self.assertIs(asyncio.run(both())[0], in_place)
        self.assertTrue((in_place == size).all())

    def test_the_collector_may_free_a_group_inside_an_operation(self):
        garbage = [world.split(0)]

        def add(left, right):
            garbage.clear()
            return left + right

        faulthandler.dump_traceback_later(60, exit=True)
        assert_array_equal(world.all_reduce(np.ones(1_000_000), add), size)
        faulthandler.cancel_dump_traceback_later()

    def test_split(self):
        half = world.split(rank % 2, -rank)
        self.assertEqual(list(half.all_gather(rank)), [half.job_rank(member) for member in range(half.size)])
        self.assertEqual(half.job_rank(half.size - 1), rank % 2)
        self.assertEqual(half.split_by_machine().size, half.size)


class Failures(unittest.TestCase):
    def test_ranks_that_disagree_all_raise(self):
        with self.assertRaisesRegex(sennit.InvalidArgument, "different types"):
            world.split(0).all_reduce(1 if rank == 0 else 1.0)

    def test_types_that_only_numpy_knows_must_agree_too(self):
        for first, other in (("M8[s]", "M8[ms]"), (">i8", ">f8"), ("S8", "U2"), ("i4,f4", "f4,i4")):
            self.assertEqual(len(world.all_gather(np.zeros(1, first))), size)
            with self.assertRaisesRegex(sennit.InvalidArgument, "different types"):
                world.split(0).all_gather(np.zeros(1, first if rank == 0 else other))

    def test_an_array_on_a_gpu_is_refused(self) -> None:
        on_gpu = type("DeviceArray", (), {"__cuda_array_interface__": {}})()
        self.assertRaisesRegex(sennit.InvalidArgument, "GPU", world.split(rank).all_reduce, on_gpu)

    def test_even_blocks_never_cut_through_a_row(self):
        data, refused = np.zeros((size + 1, size)), (sennit.InvalidArgument, sennit.PeerFailed)
        self.assertRaises(refused, world.split(0).all_to_all, data)
        self.assertRaises(refused, world.split(0).scatter, data, np.empty(size + 1))

    def test_what_would_be_copied_or_cut_short_is_refused(self):
        class Tensor:
            def __array__(self):
                return np.zeros(1)

        for data in memoryview(b"read only"), Tensor(), [b"a\0"], "a\0":
            self.assertRaises((sennit.InvalidArgument, sennit.PeerFailed), world.split(0).broadcast, data)

    def test_masked_elements_are_not_summed(self):
        data = np.ma.array([1, 100], mask=[False, True])
        self.assertRaises((sennit.InvalidArgument, sennit.PeerFailed), world.split(0).all_reduce, data)

    def test_an_operation_must_exist_for_the_type(self):
        for value, op in ((1, "average"), (1.0, "mean"), (1.0, sennit.Op.read)):
            self.assertRaises((sennit.InvalidArgument, sennit.PeerFailed), world.split(0).all_reduce, value, op)

    def test_an_exception_in_one_rank_fails_the_others(self):
        def fussy(left, right):
            raise KeyError("no")

        self.assertRaises(KeyError if rank == 0 else sennit.PeerFailed, world.split(0).all_reduce, 1, fussy)
        self.assertRaises(
            TypeError if rank == 1 else sennit.PeerFailed, world.split(0).all_gather, None if rank == 1 else 1
        )

    def test_a_split_that_one_rank_cannot_begin_is_not_paired_with_its_next(self):
        group = world.split(0)
        self.assertRaises(TypeError if rank == 1 else sennit.PeerFailed, group.split, None if rank == 1 else 0)
        self.assertRaises(sennit.Canceled if rank == 1 else sennit.PeerFailed, group.split, 0)

    def test_an_operation_may_not_have_its_fractions_cut_off(self):
        self.assertRaises((TypeError, sennit.PeerFailed), world.split(0).all_reduce, 3, np.hypot)

    def test_an_operation_must_give_a_result_for_each_element(self):
        self.assertRaises((sennit.InvalidArgument, sennit.PeerFailed), world.split(0).all_reduce, np.eye(2), np.matmul)

    def test_a_call_that_nobody_joins_times_out_and_does_not_keep_the_process_from_exiting(self):
        lonely = world.split(0)
        if rank == 0:
            self.assertRaises(sennit.TimedOut, lonely.async_all_reduce(1, np.add).wait, 0.05)
        world.barrier()


class WorldFails(unittest.TestCase):
    """Its name makes it the last to run."""

    def test_a_value_that_one_rank_cannot_pickle_is_not_replaced_by_its_next(self):
        self.assertRaises(
            TypeError if rank == 1 else sennit.PeerFailed, job.all_gather, memoryview(b"") if rank == 1 else 0
        )
        self.assertRaises(sennit.Canceled if rank == 1 else sennit.PeerFailed, job.all_gather, 1)


unittest.main(failfast=True)

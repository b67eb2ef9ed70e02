"""Every rank of a job of three runs these tests, in step."""

import faulthandler
import gc
import time
import unittest
import weakref
from datetime import timedelta

import torch
import torch.distributed as dist
from torch.testing import assert_close

import sennit.torch

faulthandler.dump_traceback_later(240, exit=True)
torch.set_num_threads(1)
dist.init_process_group("sennit")
rank, size = dist.get_rank(), dist.get_world_size()
Op = dist.ReduceOp


def of(member, rows=2 * size, dtype=torch.float32):
    return torch.randint(1, 6, (rows, 3), generator=torch.Generator().manual_seed(member)).to(dtype)


def strided(tensor):
    """The same values, in a tensor that is not contiguous."""
    return tensor.T.contiguous().T


def calls_of(group):
    return (group if hasattr(group, "_calls") else group._get_backend(torch.device("cpu")))._calls


def equal(got, expected):
    assert_close(got, expected, rtol=0, atol=0, check_stride=False)


class Results(unittest.TestCase):
    def test_every_collective_with_every_dtype_and_layout(self):
        for dtype in (torch.uint8, torch.int64, torch.float16, torch.bfloat16, torch.float32, torch.float64):
            for lay_out in (torch.clone, strided):
                self.check_collectives([of(member, dtype=dtype) for member in range(size)], lay_out)

    def test_a_reduce_gives_every_rank_its_tensor(self):
        equal(
            dist.reduce(torch.ones(2), 1, async_op=True).get_future().wait(),
            [torch.ones(2) * (size if rank == 1 else 1)],
        )

    def test_sparse_sums_go_on_while_their_rank_waits_for_something_else(self):
        groups, tensors = [dist.new_group(), None], [torch.eye(3).to_sparse() for _ in range(2)]
        for at in (0, 1) if rank else ():
            dist.all_reduce(tensors[at], group=groups[at])
        works = [dist.all_reduce(tensors[at], group=groups[at], async_op=True) for at in (1, 0) if rank == 0]
        dist.barrier(dist.new_group())
        for work in works:
            work.wait()
        equal([each.to_dense() for each in tensors], [size * torch.eye(3)] * 2)

    def check_collectives(self, everyone, lay_out):
        def blank(rows):
            return lay_out(torch.zeros(rows, 3, dtype=mine.dtype))

        mine, total, own = everyone[rank], sum(everyone), slice(2 * rank, 2 * rank + 2)
        dist.all_reduce(tensor := lay_out(mine))
        equal(tensor, total)
        dist.reduce(tensor := lay_out(mine), 1)
        equal(tensor, total if rank == 1 else mine)
        dist.broadcast(tensor := lay_out(mine), 2)
        equal(tensor, everyone[2])
        dist.all_gather(tensors := [blank(6) for _ in everyone], lay_out(mine))
        equal(tensors, everyone)
        dist.all_gather_into_tensor(tensor := blank(18), lay_out(mine))
        equal(tensor, torch.cat(everyone))
        dist.gather(lay_out(mine), tensors := [blank(6) for _ in everyone if rank == 1], 1)
        equal(tensors, everyone if rank == 1 else [])
        dist.scatter(tensor := blank(6), [lay_out(each) for each in everyone if rank == 2], 2)
        equal(tensor, mine)
        dist.reduce_scatter(tensor := blank(2), list(lay_out(mine).split(2)))
        equal(tensor, total[own])
        dist.reduce_scatter_tensor(tensor := blank(2), lay_out(mine))
        equal(tensor, total[own])
        dist.all_to_all_single(tensor := blank(6), lay_out(mine))
        equal(tensor, torch.cat([each[own] for each in everyone]))
        dist.all_to_all(tensors := [blank(2) for _ in everyone], list(lay_out(mine).split(2)))
        equal(tensors, [each[own] for each in everyone])
        dist.all_reduce_coalesced(tensors := [lay_out(mine), lay_out(mine[:0])])
        equal(tensors[0], total)
        dist.all_gather_coalesced(lists := [[blank(6), blank(1)] for _ in everyone], [lay_out(mine), mine[:1]])
        equal(lists, [[each, each[:1]] for each in everyone])

    def test_operations(self):
        everyone = torch.stack([of(member, 30_000, torch.int32) for member in range(size)])
        a, b, c = everyone
        for op, expected in (
            (Op.PRODUCT, a * b * c),
            (Op.MIN, everyone.amin(0)),
            (Op.MAX, everyone.amax(0)),
            (Op.BAND, a & b & c),
            (Op.BOR, a | b | c),
            (Op.BXOR, a ^ b ^ c),
        ):
            dist.all_reduce(tensor := everyone[rank].clone(), op)
            equal(tensor, expected)
        for dtype in (torch.float16, torch.bfloat16, torch.float32):
            dist.all_reduce(tensor := everyone[rank].to(dtype), Op.AVG)
            equal(tensor, ((a + b + c) / 3).to(dtype))

    def test_sparse_sums(self):
        for dimensions in 1, 2:
            for least in (3, 9, 0), (9, 9, 9):  # No value is above 9.
                everyone = [of(member) * (of(member) > least[member]) for member in range(size)]
                future = dist.all_reduce(tensor := everyone[rank].to_sparse(dimensions), async_op=True).get_future()
                equal([future.wait()[0].to_dense(), tensor.to_dense()], [sum(everyone)] * 2)

    def test_uneven_blocks_and_outputs_that_overlap_their_inputs(self):
        dist.all_gather(tensors := [torch.empty(member, 3) for member in range(size)], of(rank, rank))
        equal(tensors, [of(member, member) for member in range(size)])
        dist.all_to_all_single(
            tensor := torch.empty(rank * size), torch.full((3,), 1.0 * rank), [rank] * size, [0, 1, 2]
        )
        equal(tensor, torch.arange(3.0).repeat_interleave(rank))
        whole = of(rank)
        dist.reduce_scatter_tensor(whole[:2], whole)
        equal(whole[:2], sum(map(of, range(size)))[2 * rank :][:2])

    def test_flat_and_stacked_buffers_may_stand_for_shaped_ones(self):
        everyone = torch.stack([of(member) for member in range(size)])
        for given, shape in (
            ((6, 3), (54,)),
            ((6, 3), (3, 6, 3)),
            ((6, 3), (3, 18)),
            ((18,), (2, 27)),
            ((2, 3, 3), (18, 3)),
        ):
            dist.all_gather_into_tensor(whole := torch.empty(shape), of(rank).view(given))
            equal(whole, everyone.view(shape))
            dist.reduce_scatter_tensor(part := torch.empty(given), whole, Op.MAX)
            equal(part, of(rank).view(given))
        dist.all_to_all_single(tensor := torch.empty(6, 3), of(rank).view(3, 6))
        equal(tensor, everyone[:, 2 * rank : 2 * rank + 2].reshape(6, 3))
        dist.all_reduce(tensor := of(rank).view([(6, 3), (1, 6, 3), (6, 1, 3)][rank]))
        equal(tensor.view(6, 3), everyone.sum(0))
        shape = [(2, 3, 3), (18,), (6, 3)][rank]
        dist.broadcast(tensor := of(rank).view(shape), 0)
        equal(tensor, of(0).view(shape))
        send = dist.isend(of(rank).view(shape), (rank + 1) % size)
        dist.recv(tensor, (rank - 1) % size)
        send.wait()
        equal(tensor, of((rank - 1) % size).view(shape))

    def test_objects_parameters_and_resizable_tensors(self):
        dist.all_gather_object(objects := [None] * size, {"rank": "x" * rank})
        self.assertEqual(objects, [{"rank": "x" * member} for member in range(size)])
        dist.broadcast(parameter := torch.nn.Parameter(strided(of(rank))), 0)
        equal(parameter.data, of(0))
        dist.all_reduce(tensor := torch.ones(1))
        tensor.resize_(1000)

    def test_the_root_of_a_broadcast_is_only_read(self):
        tensor = torch.ones(1).expand(4) if rank == 0 else torch.zeros(4)
        dist.broadcast(tensor, 0)
        equal(tensor, torch.ones(4))

    def test_a_call_keeps_the_memory_that_its_tensor_gives_up(self):
        tensor, signal = torch.ones(1 << 24), dist.new_group()  # So large that freeing it unmaps it.
        if rank == 0:
            work = dist.all_reduce(tensor, async_op=True)
            tensor.data = torch.zeros(1)
        dist.barrier(signal)
        if rank == 0:
            work.wait()
        else:
            dist.all_reduce(tensor)
            self.assertTrue((tensor == size).all())

    def test_messages_match_by_group_and_tag(self):
        other, after, before = dist.new_group(), (rank + 1) % size, (rank - 1) % size
        routes = [(None, 1), (None, 2), (other, 1)]
        sends = [dist.isend(strided(of(10 * rank + i)), after, *route) for i, route in enumerate(routes)]
        for i, route in reversed(list(enumerate(routes))):
            self.assertEqual(dist.recv(tensor := strided(torch.empty(6, 3)), before if i else None, *route), before)
            equal(tensor, of(10 * before + i))
        for send in sends:
            send.wait()

    def test_subgroups_of_ours_and_of_gloos(self):
        for backend in ("sennit", "gloo"):
            pair = dist.new_group([0, 2], backend=backend)
            if rank != 1:
                dist.all_reduce(tensor := torch.tensor(rank + 1), group=pair)
                self.assertEqual(tensor.item(), 4)

    def test_a_barrier_ends_the_earlier_collectives(self):
        works = [
            dist.all_gather(tensors := [torch.zeros(1) for _ in range(size)], torch.ones(1), async_op=True),
            dist.all_reduce(large := torch.ones(1 << 22), async_op=True),
        ]
        dist.barrier()
        self.assertEqual((sum(tensors), large.min()), (size, size))
        del works

    def test_the_store_goes_through_the_job(self):
        store = dist.distributed_c10d._get_default_store()
        store.set(f"from {rank}", bytes(100_000 * rank))
        store.add("count", rank)
        store.wait([f"from {member}" for member in range(size)])
        self.assertEqual(store.get("from 2"), bytes(200_000))
        dist.barrier()
        self.assertEqual(store.add("count", 0), 3)
        self.assertEqual(store.compare_set(f"own {rank}", "", "first"), b"first")
        self.assertEqual(store.compare_set(f"own {rank}", "other", "second"), b"first")
        self.assertTrue(store.delete_key(f"own {rank}") and store.num_keys() >= 4)
        self.assertRaisesRegex(RuntimeError, "timeout", store.wait, [f"own {rank}"], timedelta(milliseconds=50))


class Futures(unittest.TestCase):
    def test_a_future_ends_by_itself_and_its_callback_may_communicate(self):
        def again(future):
            return dist.all_reduce(future.value()[0], async_op=True).get_future().wait()[0]

        future = dist.all_reduce(strided(torch.ones(2, 2)), async_op=True).get_future().then(again)
        while not future.done():
            time.sleep(0.001)
        equal(future.value(), torch.full((2, 2), 9.0))

    def test_a_dropped_work_still_writes_its_output_and_then_lets_go_of_it(self):
        dist.all_gather(tensors := [torch.zeros(1) for _ in range(size)], torch.ones(1), async_op=True)
        while sum(tensors) != size:
            time.sleep(0.001)
        alive = weakref.ref(tensors.pop())
        while alive() is not None:
            gc.collect()

    def test_a_future_may_be_asked_for_after_its_group_is_destroyed(self):
        work = dist.barrier(group := dist.new_group(), async_op=True)
        dist.destroy_process_group(group)
        del group
        work.get_future().wait()

    def test_a_wait_that_times_out_can_be_repeated(self):
        signal = dist.new_group()
        if rank == 0:
            work = dist.barrier(async_op=True)
            self.assertRaisesRegex(RuntimeError, "timeout", work.wait, timedelta(milliseconds=10))
            self.assertFalse(work.is_completed())
        dist.barrier(signal)
        work.wait() if rank == 0 else dist.barrier()


class Errors(unittest.TestCase):
    def test_a_tensor_that_one_rank_cannot_send_fails_all(self):
        freed, sparse = torch.ones(4), torch.eye(2).to_sparse()
        freed.storage().resize_(0)
        cases = [(sparse, "is sparse"), (freed, "has no memory"), (torch.empty(4, device="meta"), "is on meta")]
        for wrong, text in cases:
            calls = calls_of(dist.new_group())  # torch 2 would not pass all of these on.
            with self.assertRaisesRegex(RuntimeError, text if rank == 1 else "rank 1 aborted"):
                calls.allreduce_coalesced([wrong if rank == 1 else torch.ones(4)]).wait()
        for wrong, text in cases[1:] if torch.__version__.startswith("1.") else cases[1:2]:
            group = dist.new_group()
            with self.assertRaisesRegex(RuntimeError, text if rank == 1 else "rank 1 aborted"):
                dist.all_reduce(wrong if rank == 1 else torch.ones(4), group=group)

    def test_ranks_that_disagree_about_a_sparse_sum_all_fail(self):
        for odd in torch.ones(2, 2), torch.eye(3).to_sparse(), torch.eye(2).double().to_sparse():
            with self.assertRaisesRegex(RuntimeError, r"ranks (1 and \d|\d and 1) \w+ different"):
                dist.all_reduce(odd if rank == 1 else torch.eye(2).to_sparse(), group=dist.new_group())

    def test_ranks_that_disagree_are_named(self):
        for call, text in (
            (lambda g: dist.all_reduce(torch.ones(2 if rank == 2 else 1), group=g), "numbers of bytes"),
            (lambda g: dist.barrier(g) if rank == 2 else dist.broadcast(torch.ones(1), 0, g), "collectives"),
            (
                lambda g: dist.all_reduce(torch.ones(1), Op.MAX if rank == 2 else Op.SUM, g, True).get_future().wait(),
                "operations",
            ),
        ):
            self.assertRaisesRegex(
                RuntimeError, rf"ranks (2 and \d|\d and 2) \w+ different {text}", call, dist.new_group()
            )

    def test_a_message_of_another_size_is_an_error(self):
        if rank == 0:
            dist.send(torch.ones(1), 1)
            self.assertRaises(sennit.Truncated, dist.send, torch.ones(3), 1)
        if rank == 1:
            self.assertRaisesRegex(RuntimeError, "rank 0 sent 4 bytes", dist.recv, torch.ones(2), 0)
            self.assertRaisesRegex(RuntimeError, "recv from rank 0", dist.recv, torch.ones(2), 0)

    def test_a_message_of_another_dtype_or_shape_is_an_error(self):
        for sent, into, text in (
            (torch.ones(2, dtype=torch.int32), torch.ones(2), "sent torch.int32, and .* torch.float32"),
            (torch.ones(2).half(), torch.ones(2).bfloat16(), "sent torch.float16"),
            (torch.ones(2, 4), torch.ones(4, 2), r"do not fit the shape \[4, 2\]"),
        ):
            if rank == 0:
                dist.send(sent, 1)
            if rank == 1:
                self.assertRaisesRegex(RuntimeError, text, dist.recv, into, 0)

    def test_ranks_that_give_different_shapes_are_named(self):
        tensor = torch.ones((2, 3) if rank == 2 else (3, 2))
        for call in (
            lambda g: dist.all_reduce(tensor, group=g),
            lambda g: (dist.reduce(tensor, 0, group=g), dist.barrier(g)),
            lambda g: dist.all_gather([tensor.clone() for _ in range(size)], tensor, g),
            lambda g: dist.all_gather_into_tensor(torch.ones(18), tensor, g),
            lambda g: dist.reduce_scatter_tensor(tensor, torch.ones(18), group=g),
            lambda g: (dist.gather(tensor, list(torch.ones(size, 6)) if rank == 0 else None, 0, g), dist.barrier(g)),
            lambda g: (dist.scatter(tensor, [tensor] * size if rank == 0 else None, 0, g), dist.barrier(g)),
            lambda g: dist.all_reduce_coalesced([torch.ones(length) for length in tensor.shape], group=g),
        ):
            self.assertRaisesRegex(
                RuntimeError, r"ranks (2 and \d|\d and 2) gave different shapes", call, dist.new_group()
            )

    def test_a_broadcast_fills_only_a_shape_that_fits(self):
        dist.broadcast(tensor := of(0, 2) if rank == 0 else torch.zeros(6), 0)
        equal(tensor.view(2, 3), of(0, 2))
        work = dist.broadcast(torch.ones((2, 3) if rank == 2 else (3, 2)), 0, async_op=True)
        self.assertRaisesRegex(
            RuntimeError, "rank 0 sent rows that do not fit", work.wait
        ) if rank == 2 else work.wait()

    def test_backward_notices_that_a_gather_has_overwritten_what_it_needs(self):
        for call in (
            lambda out: dist.all_gather(list(out), torch.ones(2)),
            lambda out: dist.all_gather_into_tensor(out, torch.ones(2)),
            lambda out: dist.reduce_scatter_tensor(out, torch.ones(size * size, 2)),
            lambda out: dist.all_to_all(list(out), list(torch.ones(size, 2))),
            lambda out: dist.all_reduce_coalesced(list(out)),
        ):
            loss = (torch.ones(2, requires_grad=True) * (saved := torch.zeros(size, 2))).sum()
            call(saved)
            self.assertRaisesRegex(RuntimeError, "modified by an inplace operation", loss.backward)

    def test_a_send_that_has_timed_out_cannot_be_repeated(self):
        group = dist.new_group()
        if rank == 0:
            calls_of(group)._channel.timeout = 0.1
            self.assertRaisesRegex(RuntimeError, "timeout", dist.send, torch.ones(1), 1, group)
            self.assertRaisesRegex(RuntimeError, "may still arrive", dist.send, torch.ones(1), 1, group)
        dist.barrier()
        if rank == 1:
            dist.recv(torch.ones(1), 0, group)

    def test_an_output_that_would_cut_rows_apart_fails_all(self):
        def shaped(rows, columns):
            return torch.ones((columns, rows) if rank == 1 else (rows, columns))

        block, blocks = torch.ones(2, 4), [torch.ones(2, 4) for _ in range(size)]
        for call in (
            lambda g: dist.all_gather(blocks, shaped(2, 4), g),
            lambda g: dist.all_gather_into_tensor(shaped(6, 4), block, g),
            lambda g: dist.all_gather_coalesced([[each] for each in blocks], [shaped(2, 4)], g),
            lambda g: dist.gather(shaped(2, 4), blocks if rank == 1 else None, 1, g),
            lambda g: dist.scatter(shaped(2, 4), blocks if rank == 1 else None, 1, g),
            lambda g: dist.reduce_scatter(shaped(2, 4), blocks, group=g),
            lambda g: dist.reduce_scatter_tensor(block, shaped(6, 4), group=g),
            lambda g: dist.all_to_all([shaped(2, 4) for _ in blocks], blocks, g),
            lambda g: dist.all_to_all_single(shaped(6, 9), torch.ones(6, 9), group=g),
        ):
            group = dist.new_group()
            with self.assertRaisesRegex(RuntimeError, "do not fit" if rank == 1 else "rank 1 aborted"):
                call(group)
                dist.barrier(group)

    def test_a_timeout_names_the_rank_that_is_late(self):
        patience, options = timedelta(seconds=0.5), dist.BarrierOptions()
        options.timeout = patience
        for call in (lambda g: g.barrier(options).get_future().wait(), lambda g: dist.monitored_barrier(g, patience)):
            group = dist.new_group()
            if rank != 1:
                self.assertRaisesRegex(RuntimeError, r"ranks? (\d, )?1(, \d)? ha\w+ not made this call", call, group)
            dist.barrier()
            self.assertRaises(RuntimeError, dist.barrier, group)

    def test_a_collective_that_is_only_polled_has_its_groups_timeout(self):
        group = dist.new_group()
        calls_of(group)._channel.timeout = 0.2
        if rank == 0:
            work = dist.barrier(group, async_op=True)
            while not work.is_completed():
                time.sleep(0.01)
            self.assertRegex(str(work.exception()), "timeout of 0.2 s")
        dist.barrier()

    def test_survive_refuses_a_job_that_has_begun(self):
        self.assertRaisesRegex(RuntimeError, "in place of", sennit.torch.survive, print, sennit.torch.State())

    def test_a_send_that_has_timed_out_no_longer_reads_its_tensor(self):
        group, tensor = dist.new_group(), torch.full((1 << 20,), rank)
        if rank == 0:
            calls_of(group)._channel.timeout = 0.1
            self.assertRaisesRegex(RuntimeError, "timeout", dist.send, tensor, 1, group)
            tensor.fill_(7)
        dist.barrier()
        if rank == 1:
            dist.recv(tensor, 0, group)
            self.assertFalse(tensor.any())

    def test_a_receive_whose_message_has_matched_does_not_time_out(self):
        group, tensor = dist.new_group(), torch.full((1 << 20,), rank + 1)
        if rank == 0:
            dist.send(tensor, 1, group)
        if rank == 1:
            work = dist.irecv(tensor, 0, group)
            while tensor[0] != 1:
                pass
            work._work._operation.give_up(0.1)  # As when the timeout runs out just now.
            work.wait()
            self.assertTrue((tensor == 1).all())

    def test_a_receive_has_its_groups_timeout(self):
        group = dist.new_group()
        calls_of(
            group
        )._channel.timeout = 0.1  # Given to `new_group`, it would also limit the wait for a slow rank there.
        self.assertRaisesRegex(sennit.TimedOut, "timeout of 0.1 s", dist.recv, torch.ones(1), None, group)


unittest.main(failfast=True)

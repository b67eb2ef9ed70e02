"""What PyTorch 2 builds on a back end. Every rank of a job of four runs these tests, in step.

Each result is compared with that of one process that does all the work. BACKEND is the text for `init_process_group`.
"""

import faulthandler
import os
import time
import unittest
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional
import torch.distributed.checkpoint as checkpoint
import torch.distributed.nn.functional as differentiable
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.pipelining import PipelineStage, Schedule1F1B, ScheduleGPipe
from torch.distributed.tensor import DTensor, Partial, Replicate, Shard, distribute_tensor
from torch.distributed.tensor.debug import CommDebugMode
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from torch.nn.parallel import DistributedDataParallel
from torch.testing import assert_close

import sennit.torch

faulthandler.dump_traceback_later(500, exit=True)
dist.init_process_group(os.environ.get("BACKEND", "sennit"))
rank, size = dist.get_rank(), dist.get_world_size()
line = init_device_mesh("cpu", (size,))
square = init_device_mesh("cpu", (2, 2), mesh_dim_names=("data", "model"))


def network(seed: int = 0) -> nn.Sequential:
    torch.manual_seed(seed)
    return nn.Sequential(nn.Linear(6, 20), nn.Tanh(), nn.Linear(20, 6))


def batch(step: int) -> torch.Tensor:
    return torch.randn(16, 6, generator=torch.Generator().manual_seed(step))


def sgd(model: nn.Module) -> torch.optim.SGD:
    return torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)


def train(model: Any, part: int = 0, parts: int = 1, optimizer: Any = None, steps: Any = range(3)) -> list[Any]:
    """Trains on one part of each batch, and returns the whole weights."""
    optimizer = optimizer or sgd(model)
    for step in steps:
        optimizer.zero_grad()
        model(batch(step).chunk(parts)[part]).square().mean().backward()
        optimizer.step()
    return [each.full_tensor() if isinstance(each, DTensor) else each for each in model.parameters()]


def sharded(model: Any, **options: Any) -> Any:
    for module in model[0], model[2], model:
        fully_shard(module, **options)
    return model


def split_by_columns_and_rows(model: nn.Module, mesh: dist.DeviceMesh) -> nn.Module:
    return parallelize_module(model, mesh, {"0": ColwiseParallel(), "2": RowwiseParallel()})


expected = train(network())


class Parallelism(unittest.TestCase):
    def test_a_distributed_tensor_takes_every_placement(self) -> None:
        whole = torch.arange(35.0).view(5, 7)
        tensor = distribute_tensor(whole, square, [Shard(0), Shard(1)])
        for placements in [Shard(1), Shard(0)], [Replicate(), Shard(1)], [Shard(0), Shard(0)]:
            tensor = tensor.redistribute(square, placements)
            assert_close((tensor @ tensor.T).full_tensor(), whole @ whole.T)
        parts = DTensor.from_local(whole, line, [Partial()])
        assert_close(parts.redistribute(line, [Shard(0)]).full_tensor(), size * whole)

    def test_fully_sharded(self) -> None:
        for mesh in line, square:
            assert_close(train(sharded(network(), mesh=mesh), rank, size), expected)
        halved = sharded(network(), mesh=line, mp_policy=MixedPrecisionPolicy(torch.bfloat16))
        assert_close(train(halved, rank, size), expected, rtol=0, atol=0.002)

    def test_tensor_parallel_alone_and_within_shards(self) -> None:
        assert_close(train(split_by_columns_and_rows(network(), line)), expected)
        both = sharded(split_by_columns_and_rows(network(), square["model"]), mesh=square["data"])
        assert_close(train(both, square.get_local_rank("data"), 2), expected)

    def test_pipelines(self) -> None:
        for schedule in ScheduleGPipe, Schedule1F1B:
            whole, own = nn.Sequential(*map(network, range(size))), network(rank)
            nn.functional.mse_loss(whole(batch(0)), batch(1)).backward()
            pipeline = schedule(PipelineStage(own, rank, size, torch.device("cpu")), 4, loss_fn=nn.functional.mse_loss)
            pipeline.step(*[batch(0)] * (rank == 0), target=batch(1) if rank == size - 1 else None)
            assert_close(own[0].weight.grad, whole[rank][0].weight.grad)

    def test_a_sharded_optimizer(self) -> None:
        model = DistributedDataParallel(network())
        optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.SGD, lr=0.1, momentum=0.9)
        assert_close(train(model, rank, size, optimizer), expected)

    def test_functional_collectives_eager_and_compiled(self) -> None:
        def exchange(own: torch.Tensor) -> tuple[torch.Tensor, ...]:
            return (
                functional.all_reduce(own, "avg", line) + 1,
                functional.all_gather_tensor(own, 0, line) + 1,
                functional.reduce_scatter_tensor(own, "sum", 0, line) + 1,
                functional.all_to_all_single(own, None, None, line) + 1,
                functional.broadcast(own, 2, line) + 1,
                torch.cat(functional.all_reduce_coalesced([own[:1], own[1:]], "max", line)) + 1,
                torch.cat(functional.all_gather_into_tensor_coalesced([own[:1], own[1:2]], line)) + 1,
                torch.cat(functional.reduce_scatter_tensor_coalesced([own, -own], "sum", [0, 0], line)) + 1,
            )

        rows = torch.arange(16.0).view(4, 4)
        total = rows.sum(0)[[rank]]
        right = (
            rows.mean(0),
            rows.flatten(),
            total,
            rows[:, rank],
            rows[2],
            rows[3],
            rows.T[:2].flatten(),
            torch.cat([total, -total]),
        )
        for function in exchange, torch.compile(exchange, fullgraph=True):
            assert_close([each - 1 for each in function(rows[rank].clone())], right)

    def test_a_row_of_a_functional_result_can_be_reduced(self) -> None:
        row = functional.all_reduce(torch.ones(2, 100), "sum", line)[1]
        dist.all_reduce(row)
        self.assertEqual(row.tolist(), [size * size] * 100)

    def test_differentiable_collectives(self) -> None:
        own = torch.ones(2, requires_grad=True)
        (torch.stack(differentiable.all_gather(own)).sum() + differentiable.all_reduce(own).sum()).backward()
        assert_close(own.grad, torch.full((2,), 2.0 * size))

    def test_compiled_models(self) -> None:
        for model in DistributedDataParallel(network()), sharded(network(), mesh=line):
            assert_close(train(torch.compile(model, backend="aot_eager"), rank, size), expected)
        model = torch.compile(split_by_columns_and_rows(network(), line), backend="aot_eager", fullgraph=True)
        assert_close(train(model), expected)

    def test_a_checkpoint_is_saved_amid_training_and_loaded_on_another_mesh(self) -> None:
        def state_of(model: nn.Module, optimizer: torch.optim.SGD) -> dict[str, Any]:
            return dict(zip(("model_state_dict", "optim_state_dict"), get_state_dict(model, optimizer)))

        model = sharded(network(), mesh=line)
        train(model, rank, size, optimizer := sgd(model), steps=[0])
        checkpoint.save(state_of(model, optimizer), checkpoint_id="at-once")
        saving = checkpoint.async_save(
            state_of(model, optimizer), checkpoint_id="meanwhile", process_group=dist.new_group()
        )
        assert_close(train(model, rank, size, optimizer, steps=[1, 2]), expected)
        saving.result()
        for name in "at-once", "meanwhile":
            model = sharded(network(seed=1), mesh=square)
            checkpoint.load(state := state_of(model, optimizer := sgd(model)), checkpoint_id=name)
            set_state_dict(model, optimizer, **state)
            assert_close(train(model, rank, size, optimizer, steps=[1, 2]), expected)

    def test_a_group_that_only_its_members_make_can_be_destroyed_and_made_again(self) -> None:
        """It is Sennit's alone. torch gives it its old name, under which gloo would find a stale address."""
        members = [rank % 2, rank % 2 + 2]
        for _ in range(3):
            pair = dist.new_group(members, backend="sennit", use_local_synchronization=True, group_desc="pair")
            self.assertEqual(functional.all_reduce(torch.tensor(rank), "sum", pair).item(), rank % 2 * 2 + 2)
            self.assertEqual(pair.group_desc, "pair")
            dist.destroy_process_group(pair)

    def test_destroying_a_group_waits_for_its_collectives(self) -> None:
        group = dist.new_group()
        time.sleep(0.2 * (rank == 0))
        dist.all_reduce(total := torch.tensor(1), group=group, async_op=True)
        dist.destroy_process_group(group)
        self.assertEqual(total, size)

    def test_a_timeout_names_ranks_that_have_yet_to_make_the_group(self) -> None:
        if rank == 0:
            with self.assertRaisesRegex(RuntimeError, "ranks 1, 2, 3 have not made this call"):
                dist.barrier(dist.new_group(backend="sennit", timeout=timedelta(seconds=0.1)))
        dist.barrier()
        if rank != 0:
            dist.new_group(backend="sennit")


class Dispatcher(unittest.TestCase):
    """These need the compiled back end."""

    def test_torchs_modes_see_the_calls(self) -> None:
        with CommDebugMode() as seen:
            dist.all_reduce(torch.ones(1))
        self.assertEqual(seen.get_comm_counts(), {torch.ops.c10d.allreduce_: 1})

    def test_a_group_may_have_another_back_end_for_the_gpu(self) -> None:
        group = dist.new_group(backend="cpu:sennit,cuda:gloo")  # NCCL would need a GPU.
        names = [group._get_backend(torch.device(device)).name() for device in ("cpu", "cuda")]
        self.assertEqual(names, ["sennit", "gloo"])
        dist.monitored_barrier(group)
        dist.all_reduce(tensor := torch.tensor(1), group=group)
        self.assertEqual(tensor, size)

    def test_a_group_can_be_split(self) -> None:
        half = dist.new_group().split_group([rank % 2, rank % 2 + 2], timeout=timedelta(minutes=5))
        dist.all_reduce(tensor := torch.tensor(rank), group=half)
        self.assertEqual((half.rank(), half.size(), tensor), (rank // 2, 2, rank % 2 * 2 + 2))

    def test_an_error_keeps_its_type_through_the_dispatcher(self) -> None:
        group = dist.new_group()
        if rank == 0:
            group.abort()
        with self.assertRaisesRegex(sennit.Error, "abort"):
            functional.all_reduce(torch.ones(1), "sum", group).wait()


unittest.main()

"""DistributedDataParallel gives gloo's weights. With two ranks the order of a sum cannot differ, so they match
exactly."""

import contextlib
import faulthandler
import unittest

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks, powerSGD_hook
from torch.testing import assert_close
from torch.utils.data import DataLoader, TensorDataset

import sennit.torch  # noqa: F401

faulthandler.dump_traceback_later(240, exit=True)
torch.set_num_threads(1)
dist.init_process_group("sennit")
rank, gloo = dist.get_rank(), dist.new_group(backend="gloo")


class Model(nn.Module):
    def __init__(self, spare):
        super().__init__()
        self.layers = nn.Sequential(
            nn.Linear(16, 200), nn.BatchNorm1d(200), nn.ReLU(), nn.Linear(200, 200), nn.ReLU(), nn.Linear(200, 4)
        )
        self.spare = nn.Linear(2, 2) if spare else None

    def forward(self, inputs):
        return self.layers(inputs)


def train(group, hook=None, batches=6, workers=0, uneven=False, bucket_cap_mb=0.01, **options):
    torch.manual_seed(rank)
    model = Model(spare=options.get("find_unused_parameters"))
    ddp = nn.parallel.DistributedDataParallel(model, process_group=group, bucket_cap_mb=bucket_cap_mb, **options)
    if hook is not None:
        ddp.register_comm_hook(*hook(group))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    data = TensorDataset(torch.randn(8 * batches, 16), torch.randint(4, (8 * batches,)))
    with ddp.join(divide_by_initial_world_size=False) if uneven else contextlib.nullcontext():
        for inputs, labels in DataLoader(data, batch_size=8, num_workers=workers):
            optimizer.zero_grad()
            nn.functional.cross_entropy(ddp(inputs), labels).backward()
            optimizer.step()
    return model.state_dict()


class WeightsMatchGloos(unittest.TestCase):
    def compare(self, **options):
        assert_close(train(None, **options), train(gloo, **options), rtol=0, atol=0)

    def test_with_forked_data_loaders(self):
        self.compare(workers=2)

    def test_with_unused_parameters_and_a_static_graph(self):
        self.compare(find_unused_parameters=True)
        self.compare(static_graph=True, gradient_as_bucket_view=True)

    def test_with_sparse_gradients(self):
        def gradient(group):
            torch.manual_seed(rank)
            ddp = nn.parallel.DistributedDataParallel(nn.Embedding(10, 3, sparse=True), process_group=group)
            ddp(torch.randint(10, (4,))).square().sum().backward()
            return ddp.module.weight.grad.to_dense()

        assert_close(gradient(None), gradient(gloo), rtol=0, atol=0)

    def test_with_uneven_inputs(self):
        self.compare(uneven=True, batches=3 + 2 * rank)

    def test_with_hooks(self):
        self.compare(hook=lambda group: (group, default_hooks.allreduce_hook))
        self.compare(hook=lambda group: (group, default_hooks.fp16_compress_hook))

    def test_with_powersgd(self):
        def hook(group):
            return powerSGD_hook.PowerSGDState(group, start_powerSGD_iter=2), powerSGD_hook.powerSGD_hook

        self.compare(hook=hook, bucket_cap_mb=25)
        weights = train(None, hook)["layers.3.weight"]  # gloo cannot keep the calls of several buckets in order.
        dist.broadcast(first := weights.clone(), 0)
        assert_close(weights, first, rtol=0, atol=0)

    def test_with_bfloat16_which_gloo_lacks(self):
        def hook(group, bucket):  # torch refuses its own by name, unless there is NCCL.
            return default_hooks.bf16_compress_hook(group, bucket)

        assert_close(train(None, lambda group: (group, hook), batches=1), train(gloo, batches=1), rtol=0, atol=0.002)


unittest.main(failfast=True)

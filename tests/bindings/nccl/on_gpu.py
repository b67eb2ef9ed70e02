"""Real NCCL over the plug-in, with two ranks on one GPU. CI has none, so run it by hand: on_gpu.py PLUG-IN

It checks collectives under each of NCCL's protocols, that DDP gives the bits that it gives over NCCL's sockets, and
that a stopped rank is reported within 10 s.
"""

import os
import signal
import subprocess
import sys
import tempfile
import time

import torch
import torch.distributed as dist


def collectives(rank: int) -> None:
    for count in 1, 7, 1000, 65_537, 1 << 20, 1 << 26:
        began = time.monotonic()
        for turn in range(5):
            base = torch.arange(count, device="cuda", dtype=torch.int32) + turn
            data = base * (rank + 1)
            dist.all_reduce(data)
            assert torch.equal(data, base * 3)
        print(f"all-reduce of {4 * count} B: {(time.monotonic() - began) * 200:.2f} ms", file=sys.stderr)
        out = torch.empty(2 * count, device="cuda", dtype=torch.int32)
        dist.all_to_all_single(out, torch.cat([base + rank, base + rank + 2]))
        assert torch.equal(out, torch.cat([base + 2 * rank, base + 2 * rank + 1]))
    print("exact")


def training(rank: int) -> None:
    torch.manual_seed(rank)
    layers = torch.nn.Sequential(torch.nn.Linear(1024, 4096), torch.nn.ReLU(), torch.nn.Linear(4096, 1024))
    model = torch.nn.parallel.DistributedDataParallel(layers.cuda())
    optimizer = torch.optim.Adam(model.parameters())
    for _ in range(30):
        batch = torch.randn(32, 1024, device="cuda")
        optimizer.zero_grad()
        (model(batch) - batch).square().mean().backward()
        optimizer.step()
    print("weights", sum(each.detach().view(torch.int32).sum().item() for each in model.parameters()))


def stopping(rank: int) -> None:
    data = torch.ones(1 << 20, device="cuda")
    dist.all_reduce(data)
    torch.cuda.synchronize()
    if rank == 1:
        signal.raise_signal(signal.SIGSTOP)
    began = time.monotonic()
    work = dist.all_reduce(data, async_op=True)
    while not work.is_completed():
        time.sleep(0.01)
    print(time.monotonic() - began, flush=True)
    os._exit(0)


def launch(part: str, **variables: str) -> str:
    """Returns the last line that rank 0 printed."""
    with tempfile.TemporaryDirectory() as folder:
        # With an id for each, NCCL takes the ranks for two machines, and lets them share the GPU.
        common = {**os.environ, **variables, "NCCL_SOCKET_IFNAME": "lo", "SENNIT_INTERFACE": "lo"}
        first, second = (
            subprocess.Popen(
                [sys.executable, __file__, part, str(rank), f"{folder}/store"],
                env={**common, "NCCL_HOSTID": f"host{rank}", "NCCL_DEBUG": "WARN", "NCCL_DEBUG_FILE": "/dev/stderr"},
                stdout=subprocess.PIPE,
                stderr=subprocess.DEVNULL if rank else None,
                text=True,
            )
            for rank in (0, 1)
        )
        try:
            result = first.communicate(timeout=90)[0].strip().rpartition("\n")[2]
        finally:
            first.kill()
            second.kill()
    print(part, variables, "gives:", result, flush=True)
    assert first.returncode == 0
    return result


def main(plugin: str) -> None:
    ours = {"NCCL_NET_PLUGIN": os.path.abspath(plugin), "NCCL_NET": "Sennit", "SENNIT_PROVIDERS": "udp"}
    for protocol in "Simple", "LL", "LL128":
        assert launch("collectives", **ours, NCCL_PROTO=protocol) == "exact"
    assert launch("collectives", **ours, SENNIT_INJECT_LOSS="1") == "exact"
    assert launch("collectives", NCCL_NET="Socket") == "exact"
    assert launch("training", **ours) == launch("training", NCCL_NET="Socket")
    assert 5 < float(launch("stopping", **ours, TORCH_NCCL_ASYNC_ERROR_HANDLING="0")) < 10
    print("passed with NCCL", torch.cuda.nccl.version())


if len(sys.argv) == 2:
    main(sys.argv[1])
else:
    dist.init_process_group("nccl", f"file://{sys.argv[3]}", rank=int(sys.argv[2]), world_size=2)
    globals()[sys.argv[1]](dist.get_rank())
    dist.destroy_process_group()

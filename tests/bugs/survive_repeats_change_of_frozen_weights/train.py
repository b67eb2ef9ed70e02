"""Trains for 6 steps beside a frozen copy, which each `forward` first moves towards the model, as a momentum encoder does.
argv[1] says how: `assigned` or `in_place`. Rank 1 is killed once, in step 3, if the file argv[2] can be made."""
import copy, hashlib, os, sys
import torch
import torch.distributed as dist
import sennit.torch

kind, mark = sys.argv[1:]


class Pair(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.trained = torch.nn.Linear(8, 4)
        self.frozen = copy.deepcopy(self.trained).requires_grad_(False)

    def forward(self, inputs):
        for frozen, trained in zip(self.frozen.parameters(), self.trained.parameters()):
            if kind == "assigned":
                frozen.data = frozen.data.lerp(trained.data, 0.1)
            else:
                frozen.data.lerp_(trained.data, 0.1)
        return (self.trained(inputs) - self.frozen(-inputs)).square().mean()


torch.manual_seed(0)
model = Pair()
optimizer = torch.optim.SGD(model.trained.parameters(), 0.05)


def train(state):
    ddp = torch.nn.parallel.DistributedDataParallel(model)
    while state.step < 6:
        optimizer.zero_grad()
        loss = ddp(torch.randn(32, 8, generator=torch.Generator().manual_seed(state.step * 2 + dist.get_rank())))
        dist.barrier()  # The failure must not reach rank 0 before its `forward`.
        if (state.step, dist.get_rank()) == (3, 1) and not os.path.exists(mark):
            open(mark, "w").close()
            os.kill(os.getpid(), 9)
        loss.backward()
        optimizer.step()
        state.step += 1


sennit.torch.survive(train, sennit.torch.State(model=model, optimizer=optimizer))
if dist.get_rank() == 0:
    print("weights", hashlib.sha256(model.trained.weight.detach().numpy().tobytes()).hexdigest()[:12])

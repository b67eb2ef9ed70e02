"""Trains for 6 steps with the optimizer argv[1]. Rank 1 is killed once, in step 3, if the file argv[2] can be made."""
import hashlib, os, sys
import torch
import torch.distributed as dist
import sennit.torch

kind, mark = sys.argv[1:]
torch.manual_seed(0)
first = torch.nn.Linear(8, 16)
model = torch.nn.Sequential(torch.nn.utils.spectral_norm(first) if kind == "spectral" else first, torch.nn.Tanh(), torch.nn.Linear(16, 1))
optimizer = torch.optim.LBFGS(model.parameters(), lr=0.1, max_iter=5) if kind == "lbfgs" else torch.optim.Adam(model.parameters(), 0.05)


def train(state):
    ddp = torch.nn.parallel.DistributedDataParallel(model)
    while state.step < 6:
        inputs = torch.randn(32, 8, generator=torch.Generator().manual_seed(state.step * 2 + dist.get_rank()))
        calls = 0

        def closure():
            nonlocal calls
            calls += 1
            optimizer.zero_grad()
            loss = (ddp(inputs) - inputs.sum(1, keepdim=True)).square().mean()
            if (state.step, dist.get_rank(), calls) == (3, 1, 3 if kind == "lbfgs" else 1) and not os.path.exists(mark):
                open(mark, "w").close()
                os.kill(os.getpid(), 9)
            loss.backward()
            dist.all_reduce(loss := loss.detach())
            return loss

        optimizer.step(closure)
        state.step += 1


sennit.torch.survive(train, sennit.torch.State(model=model, optimizer=optimizer))
if dist.get_rank() == 0:
    weights = torch.cat([each.detach().flatten() for each in model.parameters()])
    print("weights", hashlib.sha256(weights.numpy().tobytes()).hexdigest()[:12], f"norm {weights.norm():.4f}")

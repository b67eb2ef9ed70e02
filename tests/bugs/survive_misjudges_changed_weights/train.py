"""Trains for 6 steps of two `backward`s each. Rank 1 is killed once, before the second of step 3, if the file argv[2] can be made.

data     between the two, the loop updates the weights through `.data`
sparse   the same, for a table with a sparse gradient
warm_up  between the two, an optimizer with a learning rate of zero updates its moments
masked   nothing is updated between the two, but `forward` applies a mask to the weights in place
"""
import hashlib, os, sys
import torch
import torch.distributed as dist
import sennit.torch

kind, mark = sys.argv[1:]


class Layer(torch.nn.Linear):
    def forward(self, inputs):
        if kind == "masked":
            with torch.no_grad():
                self.weight.tril_()
        return super().forward(inputs.float())


torch.manual_seed(0)
model = torch.nn.Embedding(4, 4, sparse=True) if kind == "sparse" else Layer(4, 4)
optimizer = torch.optim.Adam(model.parameters())


def update(rate):
    if kind in ("data", "sparse"):
        for parameter in model.parameters():
            parameter.data.add_(parameter.grad, alpha=-rate)
    else:
        optimizer.param_groups[0]["lr"] = rate
        optimizer.step()
    model.zero_grad()


def train(state):
    """The ranks have the same data, and a barrier stands for the exchange of gradients."""
    while state.step < 6:
        for half in 0, 1:
            loss = model(torch.randint(4, (8, 4), generator=torch.Generator().manual_seed(state.step * 2 + half))).square().mean()
            dist.barrier()  # The failure must not reach rank 0 before it has finished the first half.
            if (state.step, half, dist.get_rank()) == (3, 1, 1) and not os.path.exists(mark):
                open(mark, "w").close()
                os.kill(os.getpid(), 9)
            loss.backward()
            dist.barrier()
            if half == 1 or kind != "masked":
                update(0 if (kind, half) == ("warm_up", 0) else 0.05)
        state.step += 1


sennit.torch.survive(train, sennit.torch.State(model=model, optimizer=optimizer))
if dist.get_rank() == 0:
    print("weights", hashlib.sha256(model.weight.detach().numpy().tobytes()).hexdigest()[:12])

"""Six steps of two `backward`s each. The victim is killed before the second of step 3.

data     between the two, the loop updates the weights through `.data`
sparse   the same, for a table with a sparse gradient
warm_up  between the two, an optimizer with a learning rate of zero updates its moments
masked   `forward` applies a mask to the weights in place
summed   nothing is updated between the two, and the loop commits there too
"""

import torch
import torch.distributed as dist
import trial
from trial import State, has


class Layer(torch.nn.Linear):
    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        if has("masked"):
            with torch.no_grad():
                self.weight.tril_()
        return super().forward(inputs.float())


def update(rate: float) -> None:
    if has("data") or has("sparse"):
        for parameter in model.parameters():
            parameter.data.add_(parameter.grad, alpha=-rate)
    else:
        optimizer.param_groups[0]["lr"] = rate
        optimizer.step()
    model.zero_grad()


def train(state: State) -> None:
    """The ranks have the same data, and a barrier stands for the exchange of gradients."""
    for step in state.steps(12, every=1 if has("summed") else 2):
        loss = model(torch.randint(4, (8, 4))).square().mean()
        trial.meet_failure(step == 7)
        loss.backward()
        dist.barrier()
        if step % 2 == 1 or not (has("masked") or has("summed")):
            update(0 if has("warm_up") and step % 2 == 0 else 0.05)


model = torch.nn.Embedding(4, 4, sparse=True) if has("sparse") else Layer(4, 4)
optimizer = torch.optim.Adam(model.parameters())
trial.run(train, model=model, optimizer=optimizer)

"""Trains for two epochs of 3 steps. The last rank is killed once, in step 3, if the file argv[2] can be made.

anneal  the loop halves a buffer after it has validated, with gradients on
cache   a module keeps a growing table in a buffer that is not persistent
"""
import os, sys
import torch
import torch.distributed as dist
import sennit.torch

kind, mark = sys.argv[1:]


class Layer(torch.nn.Linear):
    def __init__(self):
        super().__init__(8, 1)
        self.register_buffer("temperature", torch.ones(()))
        self.rows = 0
        self.register_buffer("table", torch.zeros(1, 1), persistent=False)

    def forward(self, inputs):
        if kind == "cache" and len(inputs) > self.rows:
            self.rows, self.table = len(inputs), torch.arange(len(inputs)).cos()[:, None]
        return super().forward(inputs) * self.temperature.item() + (self.table[:len(inputs)] if self.rows else 0)


torch.manual_seed(0)
model, criterion = Layer(), torch.nn.MSELoss()
optimizer = torch.optim.SGD(model.parameters(), 0.05)


def train(state):
    ddp = torch.nn.parallel.DistributedDataParallel(model, broadcast_buffers=False)
    while state.epoch < 2:
        model.train()
        while state.step < 3 * state.epoch + 3:
            inputs = torch.randn(8 + state.step, 8, generator=torch.Generator().manual_seed(state.step))
            optimizer.zero_grad()
            loss = criterion(ddp(inputs), inputs.sum(1, keepdim=True))
            if (state.step, dist.get_rank()) == (3, 1) and not os.path.exists(mark):
                open(mark, "w").close()
                os.kill(os.getpid(), 9)
            loss.backward()
            optimizer.step()
            state.step += 1
        if kind == "anneal":
            model.eval()
            criterion(model(torch.ones(4, 8)), torch.ones(4, 1))
            model.temperature /= 2
        state.epoch += 1


# Every rank has the same data, so one alone computes the same.
sennit.torch.survive(train, sennit.torch.State(model=model, optimizer=optimizer, epoch=0), wait_for_replacements=0)
if dist.get_rank() == 0:
    print("weights", *(f"{each:.4f}" for each in model.weight[0, :3].tolist()))

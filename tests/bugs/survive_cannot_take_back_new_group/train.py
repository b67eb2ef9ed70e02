"""The guide's loop over epochs, with a step after every second batch. After the first epoch the first layer learns too. Then the last rank is killed."""
import os, sys
import torch
import torch.distributed as dist
import sennit.torch

batches = 4 if sys.argv[1] == "no_leftover" else 5
model = torch.nn.Sequential(torch.nn.Linear(8, 8), torch.nn.Linear(8, 1))
optimizer = torch.optim.SGD(model[1].parameters(), 0.02)


def train(state):
    ddp = torch.nn.parallel.DistributedDataParallel(model)
    while state.epoch < 3:
        for batch in range(state.batch, batches):
            loss = ddp(torch.randn(4, 8)).square().mean()
            if state.epoch == 1 and dist.get_rank() == 2:
                os.kill(os.getpid(), 9)
            loss.backward()
            state.batch += 1
            if batch % 2 == 1:
                optimizer.step()
                state.step += 1
                model.zero_grad()
        if len(optimizer.param_groups) == 1:
            optimizer.add_param_group({"params": model[0].parameters(), "lr": 0.002})
        state.epoch, state.batch = state.epoch + 1, 0


sennit.torch.survive(train, sennit.torch.State(model=model, optimizer=optimizer, epoch=0, batch=0), wait_for_replacements=0)
if dist.get_rank() == 0:
    print(f"finished with {dist.get_world_size()} ranks")

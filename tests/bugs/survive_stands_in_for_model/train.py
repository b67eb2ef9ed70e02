"""Trains for 6 steps. Rank 0 is killed once, in step 4, if the file argv[2] can be made.

optimizer  a tree with a cycle gets into the optimizer's settings
beside     it gets into the dictionary that holds the model
apart      it gets into an attribute of its own
"""
import os, sys
import torch
import torch.distributed as dist
import sennit.torch

kind, mark = sys.argv[1:]
torch.manual_seed(0)
model = torch.nn.Linear(8, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.05, momentum=0.9)
parts, notes = {"model": model}, {}


def train(state):
    ddp = torch.nn.parallel.DistributedDataParallel(model)
    while state.step < 6:
        if state.step == 1:
            tree = {"children": []}
            tree["children"].append({"parent": tree})
            {"optimizer": optimizer.param_groups[0], "beside": state.parts, "apart": state.notes}[kind]["tree"] = tree
        if (state.step, dist.get_rank()) == (4, 0) and not os.path.exists(mark):
            open(mark, "w").close()
            os.kill(os.getpid(), 9)
        inputs = torch.randn(8, 8, generator=torch.Generator().manual_seed(state.step))
        optimizer.zero_grad()
        (ddp(inputs) - inputs.sum(1, keepdim=True)).square().mean().backward()
        optimizer.step()
        state.step += 1


sennit.torch.survive(train, sennit.torch.State(parts=parts, optimizer=optimizer, notes=notes), wait_for_replacements=60)
if dist.get_rank() == 0:
    print("weights", *(f"{each:.4f}" for each in model.weight[0, :3].tolist()))

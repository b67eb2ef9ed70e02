"""A state whose optimizer refers to a bare parameter, and to models in containers. Every rank must train all of
them."""

import os
import signal
import sys

import torch
import torch.distributed as dist

import sennit.torch

torch.set_num_threads(1)


def parameters_of(state):
    return [state.scale, state.layers[0].weight, state.heads["first"][0].weight]


def fresh_state():
    torch.manual_seed(0)
    state = sennit.torch.State(
        scale=torch.nn.Parameter(torch.ones(3)),
        layers=[torch.nn.Linear(3, 1)],
        heads={"first": (torch.nn.Linear(3, 1), 0)},
        losses=[],
        seen=torch.zeros(0),
    )
    state.optimizer = torch.optim.SGD(parameters_of(state), lr=0.01, momentum=0.9)
    return state


def run_steps(state, dies=False):
    for _ in state.steps(6):
        if dies and state.step == 3:
            os.kill(os.getpid(), signal.SIGKILL)
        loss = sum(parameter.square().sum() for parameter in parameters_of(state))
        loss.backward()
        for parameter in parameters_of(state):
            dist.all_reduce(parameter.grad)
        state.optimizer.step()
        state.optimizer.zero_grad()
        state.losses.append(loss.item())
        state.seen = torch.cat([state.seen, torch.ones(1)])
        state.heads["first"] = (state.heads["first"][0], state.step + 1)
    return [each.tolist() for each in parameters_of(state)], state.losses, state.seen.tolist()


def train(state):
    assert state.saved.heads["first"][1] == state.saved.step
    dies = dist.get_rank() == 1 and os.environ["SENNIT_JOB_RESTARTS"] == "0"
    assert run_steps(state, dies) == run_steps(fresh_state())
    return f"ok {dist.get_rank()} of {dist.get_world_size()}\n"


sys.stdout.write(sennit.torch.survive(train, fresh_state()))

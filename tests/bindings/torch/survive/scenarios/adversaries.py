"""A generator and a critic, each with an optimizer."""

import time

import torch
import trial
from torch import nn
from torch.nn.parallel import DistributedDataParallel
from trial import State, has

generator, critic = nn.Linear(8, 8), nn.Linear(8, 1)
for_generator, for_critic = (torch.optim.Adam(each.parameters(), 0.01) for each in (generator, critic))
schedule = torch.optim.lr_scheduler.ExponentialLR(for_critic, 0.7)


def teach_critic(judge: nn.Module, fake: torch.Tensor, number: int, is_fatal: bool = False) -> None:
    for_critic.zero_grad()
    scores = judge(torch.cat([fake.detach(), trial.data(number, 4)]))
    trial.strike(is_fatal)
    (scores[:4] - scores[4:]).mean().backward()
    for_critic.step()


def freezing(state: State, generate: nn.Module, judge: nn.Module) -> None:
    """The critic is frozen while the generator learns."""
    state.calls, state.began = state.first.calls + 1, time.time()
    for index in state.steps(6):
        if has("note"):
            state.batch = index
        critic.requires_grad_(False)
        for_generator.zero_grad()
        fake = generate(torch.randn(4, 8))
        trial.strike(index == 3)
        critic(fake).mean().neg().backward()
        for_generator.step()
        critic.requires_grad_(True)
        teach_critic(judge, fake, index)


def alternating(state: State, generate: nn.Module, judge: nn.Module) -> None:
    """The critic learns from all five batches of an epoch, and the generator from every second."""
    length = 4 if has("no_leftover") else 5
    for step in state.steps(3 * length):
        epoch, batch = divmod(step, length)
        teach_critic(judge, generator(torch.randn(4, 8)), epoch * 5 + batch, epoch == 1 and has(f"in_{batch}"))
        if batch % 2 == 1:
            for_generator.zero_grad()
            critic(generate(torch.randn(4, 8))).mean().neg().backward()
            for_generator.step()
        if batch == length - 1:
            schedule.step()


def train(state: State) -> None:
    globals()[trial.words[0]](state, DistributedDataParallel(generator), DistributedDataParallel(critic))


trial.run(train, generator=generator, critic=critic, others=[for_generator, for_critic, schedule], calls=0)

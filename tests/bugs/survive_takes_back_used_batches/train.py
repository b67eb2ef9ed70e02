"""A GAN whose critic learns from every batch, and whose generator from every second, which is a step. The position follows from the step.
argv[1] names the case. The rank argv[3] is killed once, in the second epoch, and leaves a file in the folder argv[2]."""
import hashlib, os, sys
from pathlib import Path
import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel
import sennit.torch

kind, marks, victims = sys.argv[1], Path(sys.argv[2]), list(map(int, sys.argv[3:]))
torch.manual_seed(0)
generator, critic = torch.nn.Linear(8, 8), torch.nn.Linear(8, 1)
for_generator, for_critic = (torch.optim.Adam(each.parameters(), 0.01) for each in (generator, critic))
schedule = torch.optim.lr_scheduler.ExponentialLR(for_critic, 0.7)
batches = 4 if kind == "no_leftover" else 5
place = (1, 2) if kind == "later_step" else (1, 0)


def train(state):
    generate, judge = DistributedDataParallel(generator), DistributedDataParallel(critic)
    for epoch in range(state.step // 2, 3):
        for batch in range(state.step % 2 * 2, batches):
            torch.manual_seed(epoch * 100 + batch * 10 + dist.get_rank())
            for_critic.zero_grad()
            scores = judge(torch.cat([generator(torch.randn(4, 8)).detach(), torch.randn(4, 8)]))
            if (epoch, batch) == place and victims == [dist.get_rank()] and not any(marks.iterdir()):
                (marks / "0").touch()
                os.kill(os.getpid(), 9)
            (scores[:4] - scores[4:]).mean().backward()
            for_critic.step()
            if batch % 2 == 1:
                for_generator.zero_grad()
                critic(generate(torch.randn(4, 8))).mean().neg().backward()
                for_generator.step()
                state.step += 1
        schedule.step()


sennit.torch.survive(train, sennit.torch.State(generator=generator, critic=critic, for_generator=for_generator, for_critic=for_critic, schedule=schedule))
if dist.get_rank() == 0:
    print("weights", hashlib.sha256(torch.cat([generator.weight, critic.weight]).detach().numpy().tobytes()).hexdigest()[:12])

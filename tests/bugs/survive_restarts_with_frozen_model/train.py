"""A GAN that freezes its critic while the generator learns. argv[1] names the case. The rank argv[3] is killed once, and leaves a file in the folder argv[2]."""
import hashlib, os, sys, time
from pathlib import Path
import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel
import sennit.torch

kind, marks, victims = sys.argv[1], Path(sys.argv[2]), list(map(int, sys.argv[3:]))
torch.manual_seed(0)
generator, critic = torch.nn.Linear(8, 8), torch.nn.Linear(8, 1)
for_generator, for_critic = (torch.optim.Adam(each.parameters(), 0.01) for each in (generator, critic))


def train(state):
    if kind == "calls":
        state.calls += 1
    if kind == "time":
        state.began = time.time()
    generate, judge = DistributedDataParallel(generator), DistributedDataParallel(critic)
    while state.step < 6:
        torch.manual_seed(state.step * 10 + dist.get_rank())
        critic.requires_grad_(False)
        for_generator.zero_grad()
        fake = generate(torch.randn(4, 8))
        if state.step == 3 and victims == [dist.get_rank()] and not any(marks.iterdir()):
            (marks / "0").touch()
            os.kill(os.getpid(), 9)
        critic(fake).mean().neg().backward()
        for_generator.step()
        critic.requires_grad_(True)
        for_critic.zero_grad()
        scores = judge(torch.cat([fake.detach(), torch.randn(4, 8)]))
        (scores[:4] - scores[4:]).mean().backward()
        for_critic.step()
        state.step += 1


sennit.torch.survive(train, sennit.torch.State(generator=generator, critic=critic, for_generator=for_generator, for_critic=for_critic, calls=0, began=0.0))
if dist.get_rank() == 0:
    print("weights", hashlib.sha256(torch.cat([generator.weight, critic.weight]).detach().numpy().tobytes()).hexdigest()[:12])

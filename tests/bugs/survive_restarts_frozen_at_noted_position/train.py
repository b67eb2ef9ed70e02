"""argv[1] names the case, as words joined by +. The rank argv[3] is killed once, and leaves a file in the folder argv[2]."""
import hashlib, os, sys, time
from pathlib import Path
import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel
import sennit.torch

kind, marks, victims = sys.argv[1].split("+"), Path(sys.argv[2]), list(map(int, sys.argv[3:]))
torch.manual_seed(0)
model = torch.nn.Linear(8, 8)
optimizer = torch.optim.SGD(model.parameters(), 0.05)


def strike(is_due):
    if is_due and victims == [dist.get_rank()] and not any(marks.iterdir()):
        (marks / "0").touch()
        os.kill(os.getpid(), 9)


def data(number):
    torch.manual_seed(number * 10 + dist.get_rank())
    return torch.randn(4, 8)


critic = torch.nn.Linear(8, 1)
for_critic = torch.optim.Adam(critic.parameters(), 0.01)


def train(state):
    if "time" in kind:
        state.began = time.time()
    generate, judge = DistributedDataParallel(model), DistributedDataParallel(critic)
    for index in range(state.step, 6):
        if "note" in kind:
            state.batch = index
        if "freeze" in kind:
            critic.requires_grad_(False)
        optimizer.zero_grad()
        fake = generate(data(index))
        strike(index == 3)
        critic(fake).mean().neg().backward()
        optimizer.step()
        critic.requires_grad_(True)
        for_critic.zero_grad()
        scores = judge(torch.cat([fake.detach(), torch.randn(4, 8)]))
        (scores[:4] - scores[4:]).mean().backward()
        for_critic.step()
        state.step += 1


sennit.torch.survive(train, sennit.torch.State(model=model, critic=critic, optimizer=optimizer, for_critic=for_critic, batch=0, began=0.0))

if dist.get_rank() == 0:
    print("weights", hashlib.sha256(model.weight.detach().numpy().tobytes()).hexdigest()[:12])

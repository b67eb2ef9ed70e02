"""Rank 1 ends by an exception, before or after rank 0 begins to wait for any rank. Rank 2 outlives that wait."""

import datetime
import multiprocessing
import sys
import time

import torch
import torch.distributed as dist

import sennit.torch


def main(delay: float, verdict: str) -> object:
    dist.init_process_group("sennit", timeout=datetime.timedelta(seconds=30))
    if dist.get_rank() == 1:
        time.sleep(delay)
        raise SystemExit(3) if "exit" in sys.argv else KeyError("a bug in the program")
    if dist.get_rank() == 2:
        return dist.recv(torch.zeros(1), 0)
    time.sleep(2 - delay)
    try:
        dist.recv(torch.zeros(1))
    except sennit.Error as error:
        print(repr(error), file=open(verdict, "w"), flush=True)
    dist.send(torch.zeros(1), 2)


arguments = float(sys.argv[1]), sys.argv[2]
if "forked" in sys.argv:
    (child := multiprocessing.Process(target=main, args=arguments)).start()
    child.join()
else:
    main(*arguments)

"""rank.py first|later: rank 1 makes its first, or a later, call of `refresh` while its link is down for 2 s."""

import os
import sys

import sennit

job = sennit.join()
job.barrier()
if job.rank == 1:
    if sys.argv[1] == "later":
        job.refresh()
    os.system("ip link set eth0 down; (sleep 2; ip link set eth0 up) &")
    try:
        print("refresh gave", job.refresh())
    except sennit.Error as error:
        print(f"refresh raised {type(error).__name__}: {error}")
job.barrier()

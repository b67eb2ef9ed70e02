"""rank.py JOB INIT_METHOD RANK: an ordinary script, in which rank 0 broadcasts the name of its job."""
import datetime, sys
import torch.distributed as dist
import sennit.torch

job, method, rank = sys.argv[1], sys.argv[2], int(sys.argv[3])
dist.init_process_group("sennit", method, datetime.timedelta(seconds=40), 2, rank)
heard = [job]
dist.broadcast_object_list(heard, 0)
print(f"rank {rank} of job {job} is in job {heard[0]}", flush=True)

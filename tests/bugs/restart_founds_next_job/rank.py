"""One job for each $SHOT. rank.py SURVIVE FAULT. With FAULT, rank 1 is killed once, after shot 1, as it writes its results."""
import os, signal, sys, time
import sennit

shot, survive = int(os.environ["SHOT"]), sys.argv[1] == "1"
with sennit.join(timeout=20, survive=survive) as job:
    rank = job.rank
    os.write(1, f"rank {rank} of shot {shot} worked with shots {job.all_gather(shot)}\n".encode())
    job.barrier()
if rank == 1:
    time.sleep(1)
    if (shot, os.environ["SENNIT_JOB_RESTARTS"], sys.argv[2]) == (1, "0", "1"):
        os.kill(os.getpid(), signal.SIGKILL)

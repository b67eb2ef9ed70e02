"""One job for each $SHOT. rank.py FOLDER none|plain|survive. Rank 1 of shot 1 is killed in `join`, and its restart comes in rank 0's next shot."""
import os, signal, sys, time
import sennit
from admission import when_admitted

folder, fault = sys.argv[1:]
rank, shot, life = (int(os.environ[name]) for name in ("SENNIT_JOB_RANK", "SHOT", "SENNIT_JOB_RESTARTS"))


def wait_for(rank, shot, life):
    while not os.path.exists(f"{folder}/at.{rank}.{shot}.{life}"):
        time.sleep(0.05)


open(f"{folder}/at.{rank}.{shot}.{life}", "w").close()
if shot == 1 and fault != "none":
    if rank == 0:
        wait_for(1, 1, 1)
    elif life == 0:
        wait_for(0, 1, 0)
        when_admitted(lambda: os.kill(os.getpid(), signal.SIGKILL))
    else:
        wait_for(0, 2, 0)
if (rank, shot) == (1, 2) and fault != "survive":
    time.sleep(10)  # It is slow to load.
with sennit.join(timeout=40, survive=fault == "survive") as job:
    os.write(1, f"rank {rank} of shot {shot} worked with shots {job.all_gather(shot)}\n".encode())
    job.barrier()

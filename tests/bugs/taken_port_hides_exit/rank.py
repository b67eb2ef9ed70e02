"""rank.py FOLDER. A surviving job of two ranks, whose rank 0 writes its process id to FOLDER/victim and waits to be killed."""
import os, sys, time
import sennit

with sennit.join(survive=True) as job:
    while True:
        try:
            job.barrier()
            if job.rank == 0 and job.epoch == 0:
                with open(f"{sys.argv[1]}/pid", "w") as file:
                    file.write(f"{os.getpid()}\n")
                os.rename(file.name, f"{sys.argv[1]}/victim")
                time.sleep(60)
            job.finish()
            break
        except sennit.PeerFailed:
            job.recover()
os.write(1, b"finished\n")

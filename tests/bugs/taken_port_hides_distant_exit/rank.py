"""rank.py FOLDER. A surviving job whose ranks write their process ids to FOLDER, and wait in a barrier for a failure."""
import os, sys, time
import sennit

with sennit.join(survive=True) as job:
    while True:
        try:
            job.barrier()
            if job.epoch == 0:
                with open(f"{sys.argv[1]}/new{job.rank}", "w") as file:
                    file.write(f"{os.getpid()}\n")
                os.rename(file.name, f"{sys.argv[1]}/pid{job.rank}")
                while True:
                    time.sleep(0.05)
                    job.barrier()
            job.finish()
            break
        except sennit.PeerFailed:
            job.recover()
os.write(1, b"finished\n")

"""rank.py FOLDER SURVIVE VICTIM. The victim is killed after the first save, once FOLDER/go exists."""

import os
import signal
import sys
import time

import sennit

folder, survive, victim = sys.argv[1], sys.argv[2] == "1", int(sys.argv[3])
open(folder + "/joining", "w").close()
with sennit.join(survive=survive) as job:
    checkpoint = sennit.Checkpoint(job)
    while True:
        try:
            if job.epoch == 0:
                checkpoint.save(step=7)
                open(folder + "/saved", "w").close()
                while not os.path.exists(folder + "/go"):
                    time.sleep(0.05)
                if job.rank == victim:
                    os.kill(os.getpid(), signal.SIGKILL)
            assert checkpoint.restore()["step"] == 7
            job.barrier()
            break
        except sennit.PeerFailed:
            while not (job.recover() if survive else job.refresh()):
                time.sleep(0.01)
os.write(1, b"finished\n")

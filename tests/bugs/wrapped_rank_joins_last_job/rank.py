"""One job for each $SHOT. Ranks 1 and 2 each send their results to rank 0, which takes them as they come. In shot 1, rank 2 is slow."""
import os, time
import numpy as np
import sennit

shot = int(os.environ["SHOT"])
with sennit.join(timeout=10) as job:
    if job.rank == 0:
        results = np.zeros((2, 2), np.int64)
        for result in results:
            job.receive(sennit.ANY_PEER, 1, result).wait()
        os.write(1, f"shot {shot} has the results (shot, rank) {results.tolist()}\n".encode())
    else:
        time.sleep(6 if (shot, job.rank) == (1, 2) else 0)
        job.send(0, 1, np.array([shot, job.rank], np.int64)).wait()

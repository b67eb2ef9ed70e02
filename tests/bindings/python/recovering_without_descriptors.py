"""A rank whose `recover` fails for lack of descriptors is told of the same loss as the others when it calls again."""

import contextlib
import os
import resource

import sennit

job = sennit.join(survive=True, providers="udp")
if job.rank == 2:
    os._exit(1)
with contextlib.suppress(sennit.PeerFailed):
    job.barrier()
job.revoke()
limits = resource.getrlimit(resource.RLIMIT_NOFILE)
lost = []
while True:
    starved = job.rank == 1 and job.epoch == 0
    try:
        if starved:
            resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
        lost += job.recover(wait_for_replacements=0).lost
        job.barrier()
        break
    except sennit.Error as error:
        assert starved or isinstance(error, sennit.PeerFailed)
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
assert lost == [2], lost
job.finish()
print(f"ok {job.rank} of {job.size}\n", end="")  # In one write, since the ranks share their output.

"""One job for each $SHOT. Rank 1 of the shots in $FAIL fails before it joins, as for a missing input."""
import os, sys
import sennit

shot = os.environ["SHOT"]
if shot in os.environ["FAIL"] and os.environ["SENNIT_JOB_RANK"] == "1":
    sys.exit(1)
with sennit.join(timeout=60) as job:
    os.write(1, f"rank {job.rank} of shot {shot} worked with shots {job.all_gather(int(shot))}\n".encode())

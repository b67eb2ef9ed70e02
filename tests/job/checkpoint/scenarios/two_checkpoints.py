"""two_checkpoints.py FOLDER WORD...: has the checkpoints "mesh" and "steps" in one folder, and acts on each word."""

import os
import sys

import sennit

job = sennit.join(survive=True)
both = {name: sennit.Checkpoint(job, name=name, folder=sys.argv[1], may_shrink=True) for name in ("mesh", "steps")}
for word in sys.argv[2:]:
    if word == "write_mesh":
        both["mesh"].save(text="mesh")
        both["mesh"].flush()
    elif word == "closed":
        both["mesh"].close()
    elif word == "leave":
        if job.rank > 0:
            job.give_notice()
        job.should_resize()
        both["steps"].save(text="steps")
        job.resize()
        job.recover(0)
    elif word == "report":
        for name, checkpoint in both.items():
            if checkpoint.restore().get("text") == name:
                os.write(1, f"{name} is whole\n".encode())
job.finish()

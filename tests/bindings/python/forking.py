"""A rank forks, and the child leaves as Python programs do: through `with` blocks, exit handlers and destructors."""

import os
import sys

import sennit

with sennit.join() as job, job.register(bytearray(8)):
    other = 1 - job.rank
    first, second = job.receive(other, 1, bytearray(1)), job.receive(other, 2, bytearray(1))
    job.send(other, 1, b"a").wait()
    first.wait()

    if (child := os.fork()) == 0:
        try:
            job.send(other, 2, b"c")
        except sennit.Closed:
            sys.exit(0)
        sys.exit("the child could send")

    assert os.waitpid(child, 0)[1] == 0
    job.barrier()
    job.send(other, 2, b"b").wait()
    second.wait()

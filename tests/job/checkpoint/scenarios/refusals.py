"""Every rank refuses a call whose checkpoint is ambiguous, and nothing is lost by that."""

import os
import unittest

import sennit

expect = unittest.TestCase().assertRaisesRegex
with sennit.join() as job:
    first, second = sennit.Checkpoint(job), sennit.Checkpoint(job)
    first.save(step=1)
    expect(sennit.InvalidArgument, 'name="mesh"', second.save, step=2)
    expect(sennit.InvalidArgument, 'name="mesh"', second.restore)
    assert first.restore()["step"] == 1
    first.close()
    expect(sennit.Closed, "closed", first.restore)
    assert not second.restore()

    pair = [sennit.Checkpoint(job, name=name) for name in "ab"]
    expect(sennit.InvalidArgument, "same order", pair[job.rank].save, step=3)
    for step, checkpoint in enumerate(pair):
        checkpoint.save(step=step)
    assert [checkpoint.restore()["step"] for checkpoint in pair] == [0, 1]
    os.write(1, b"ok\n")

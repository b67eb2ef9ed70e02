# The night of 65,536 processes, and against tuned TCP

The questions were written before any machine was borrowed. All runs have default settings, an ordinary user and an MTU of 1,500.

1. **Do 65,536 processes on 256 machines of eight cores run the night through one lost machine, and then through 13 at once,** with no wrong byte and no live rank given up?
   One machine holds about 2,000 such processes, and the simulator runs the night and the membership protocol only apart. The size is the question, so no smaller cluster answers it.
2. **Is the night three times as fast as over the best tuned TCP library,** with 64 ranks on each machine? On emulated hosts no packet waits in a device's queue, and all hosts share one kernel and its cores.
   Eight machines of eight cores are the fewest on which most of a rank's random peers are remote and the job has the 500 ranks of a large slice. They also rehearse the first question's scripts and density.
3. **Do 8,000 processes on 1,000 machines survive the same faults?** [Only 500 could be borrowed before](thousand-machines.md). It is asked only if the budget allows after the first.

These were added after the first attempt at 65,536 had failed, and before more machines were borrowed.

4. **Does that failure show on eight machines, if one of them loses two thirds of its cores, and do the mends end it?** The lab has no tunnel that is starved together with the ranks.
5. **If 65,536 fail again with default settings, do they run with `SENNIT_PEER_TIMEOUT=30s`?** That would not answer the first question. It tells slow machines from other faults of that size.

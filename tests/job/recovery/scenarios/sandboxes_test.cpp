// What a surviving job needs only for its proofs of exits may be missing.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    {.name = "read_only_shm_ends_surviving_job", .script = R"sh(
      trial() { logged job 60 -n 3 -- $python -c '
import sennit, time
with sennit.join(survive=True) as job:
    time.sleep(0.3)
    job.world.barrier()
    job.finish()'; }
      control trial
      control mount -t tmpfs -o ro tmpfs /dev/shm
      for _ in 1 2 3; do must trial; done
    )sh"},
};

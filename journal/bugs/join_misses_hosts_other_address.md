# `--join HOST` gets no answer if that name is not the address of the host's ranks

**Found by** an independent test of a86206d6, made by a model, on IPv6 hosts with two addresses, and with `SENNIT_INTERFACE` on another network than the hosts' names.

**Cause.** A contact point listens only at its rank's address.

**Failed.** Each machine also opened a contact point at each of its other addresses in the root's subnet (80d4778e, patched in 1682e442 and a4edb846). That passed both cases, but testers then found three faults:

1. It [took the port from another job](contact_points_take_other_jobs_root.md) at the machine's other address.
2. The patch for that [left the root's machine out](join_misses_root_machines_other_address.md).
3. It [used up a rank's descriptors](contact_points_use_up_descriptors.md) on a machine with many addresses.

The first and the third fail jobs that have no fault, whereas this bug needs a lost machine, and naming the ranks' address avoids it. So the change was undone.

**Rejected.** Listening everywhere would open a port on networks that the user has kept the job off.

**Not tried.** The replacement could ask the named machine which addresses it has, but something would still have to listen for that question.

**Test.** The scenario of this name is an expected failure. `join_finds_job_at_any_host` is its control.

**A lead, not traced.** On busy cores that control takes 10 s longer in about a third of its runs. One of the new machine's two ranks waits that long for the contact point's answer. a86206d6 did so in 8 of 16 runs. No run waited twice.

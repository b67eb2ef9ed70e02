# The journal

The journal says why Sennit is as it is. Each page has a problem, the options with their numbers, the choice, and the guesses that were
wrong. A design that was replaced is kept at the end of the page of its successor.

Figures, commands and names are those of their time. [docs/performance.md](../docs/performance.md) has the present figures, and
[vocabulary.md](vocabulary.md) translates the early names.

## The ten that matter most

1. [rivals.md](rivals.md): how Open MPI, UCX and libfabric were tuned, on which every comparison rests.
2. [the-upper-seam.md](the-upper-seam.md): why a transport is a stream of records, and pulls them from messaging.
3. [congestion.md](congestion.md): one window at the receiver, which random loss does not reduce.
4. [tail-loss.md](tail-loss.md): finding a lost last packet quickly, which is most of the gain under loss, and why parity packets were removed.
5. [push-back.md](push-back.md): backpressure that never holds back the message that a receive wants.
6. [first-contact.md](first-contact.md): the handshake, incarnations, and a request in the first packet that cannot be replayed.
7. [rate-contract.md](rate-contract.md): telling an overloaded peer from a dead one when thousands wait for it.
8. [recovery.md](recovery.md): epochs, and agreement over a tree of machines on who has failed.
9. [real-machines.md](real-machines.md): what hundreds of real machines showed that the simulator had not.
10. [chaos.md](chaos.md): checking the promises between real processes, and all that it found. [one-check.md](one-check.md) says how two such checks became one, and [checking-names.md](checking-names.md), [checking-dense.md](checking-dense.md), [checking-features.md](checking-features.md), [checking-release.md](checking-release.md), [checking-survive.md](checking-survive.md) and [checking-0.5.md](checking-0.5.md) what it found in 0.5.

## Decisions of version 0.5

- [full-size.md](full-size.md): why the night of 65,536 ranks on real machines needs a longer timeout, the storm of reports that it found, and the night against tuned TCP.
- [crowded-handshakes.md](crowded-handshakes.md): why 256 ranks of one machine gave each other up in their first all-to-all.
- [joining-spares.md](joining-spares.md): spares that ask the root through their machine, the second of patience that stays, and what an elastic job of 65,536 ranks costs each of them.
- [figures-0.5.md](figures-0.5.md): every run behind the published figures, against the earlier versions and today's baselines.
- [thousand-machines.md](thousand-machines.md): the night of 8,000 ranks through two faults, on the 500 machines that could be had; spares on every machine; and late exits.
- [waiting-patches.md](waiting-patches.md): spares in a large join, bundles for shares of a few packets, and why they are not merged yet.
- [large-gathers.md](large-gathers.md): a header for each sender, payload granted only where it can be kept, and a baseline of delay that a neighbour had spoilt.
- [stock-kernels.md](stock-kernels.md): several sockets on one port in place of a large buffer, and what the table of neighbours does to a large job.
- [accumulate.md](accumulate.md): any size, what is atomic, exactly once by a tally, and under MPI.
- [slurm.md](slurm.md): how a batch script keeps Slurm's record of a surviving job true.
- [mpi-lost-machines.md](mpi-lost-machines.md): how `sennit mpirun` tells a lost machine from a paused rank, and ends the job.
- [waiting-makes-no-load.md](waiting-makes-no-load.md): whom a waiting collective watches, and `Endpoint::watch`.
- [dark-machines.md](dark-machines.md): why a machine that answers nothing is written off after 6 s, and what that costs.
- [endings.md](endings.md): how a job's end becomes an exit status, and why a lost team needs the caller's word.
- [bundles.md](bundles.md): one send for all the ranks of a machine, and what a carrier that computes may cost.
- [fan-in.md](fan-in.md): one send and one grant for all that a machine's ranks have for a hub, and why not one stream.
- [late-introductions.md](late-introductions.md): first contact after a slow join or a recovery, by counting from a barrier.
- [named-gathers.md](named-gathers.md): gathers from named senders, memory at 65,536 peers, repeated gathers and held tags.
- [full-segments.md](full-segments.md): a gather of 65,535 in under 3 s, credit that was wasted, and what a hub frees.
- [hubs-0.5.md](hubs-0.5.md): a hub's processor time, stock buffers and memory at 65,536 peers, measured against their goals.
- [rolls.md](rolls.md): why a history begins only on the user's word, and how a job knows that it has enough disks, with a model.
- [bursts.md](bursts.md): building and taking in a burst in one loop, reads without an extra copy, and the budget to the roofline.
- [cheap-commits.md](cheap-commits.md): a commit sends only what differs between ranks, and what is left of its cost.
- [hidden-state.md](hidden-state.md): what hooks keep, and random numbers on the way back to a commit.
- [checkpoints-on-disk.md](checkpoints-on-disk.md): a commit that outlives a power cut, with no lock and no option for a shared folder.
- [clean-network.md](clean-network.md): where a step's time goes on a network without loss, beside TCP's, and some twenty changes that did not shorten it.
- [critical-path.md](critical-path.md): a step's time beside TCP's and beside the roofline, why dense machines gain little, and what did not help.
- [one-path.md](one-path.md): why a first call of `train`, a survivor and a replacement all do the same.
- [methods-of-train.md](methods-of-train.md): what a failure does to a `forward` or a `step` that `train` has set.
- [before-the-loop.md](before-the-loop.md): which state a later call of `train` finds until its loop begins.
- [owned-loop.md](owned-loop.md): the training state's own loop makes the commits, and nothing reads the program's source.
- [commits.md](commits.md): `survive` goes on from the last `state.commit()`, and what a commit must hold to be exact.
- [growing.md](growing.md): spares, growing, leaving on notice, and teams that fail alone.
- [handing-over.md](handing-over.md): how a rank with notice passes its copies on.
- [heavy-loss.md](heavy-loss.md): why 30% of random loss was taken for a full queue.
- [chosen-keys.md](chosen-keys.md): an access under a chosen key is only for an incarnation that the caller has named.
- [seats.md](seats.md): a peer is a process of the job, and not whoever holds its port.
- [identities.md](identities.md): the caller says which incarnation is meant.
- [job-names.md](job-names.md): a required name keeps jobs apart, where counts of launches did not.
- [lanes.md](lanes.md): several threads and flows for one large transfer.
- [machine-link.md](machine-link.md): one failure detector for each machine, and who speaks for it. [late-errors.md](late-errors.md) says what may count as an overload there, and who gets a scarce keepalive. [port-leases.md](port-leases.md) narrows the excuses.
- [agent.md](agent.md): a reported lag in place of inferred overload, and two agents that speak for processes which are held up. They are only patches, and the page says why.
- [nccl.md](nccl.md): the plug-in for NCCL, and what a GPU that polls its buffers needs.
- [mpi-collectives.md](mpi-collectives.md): Open MPI's barrier and small all-reduce in shared slots, and why there is no pml.
- [mpi-all-to-all.md](mpi-all-to-all.md): Open MPI's all-to-all in two stages, and up to what size that pays.
- [mpirun-roster.md](mpirun-roster.md): how `sennit mpirun` knows that a job is over, and whether it has finished.
- [fortran-descriptors.md](fortran-descriptors.md): which of gfortran's descriptors can be trusted.
- [open-mpi-layer.md](open-mpi-layer.md): where the repairs of Open MPI live, and which versions get each.
- [owned-regions.md](owned-regions.md): regions that own their memory, and memory that the CPU cannot touch.
- [standstills.md](standstills.md): why healthy peers stood still during and after the faults of others.
- [fair-shares.md](fair-shares.md): sharing a deep or a shallow queue with TCP.
- [pacing.md](pacing.md): one pacer of grants for each machine, small sockets, long paths, policers and lossy senders.
- [plain-keys.md](plain-keys.md): why Python's plain data refuses keys with their own hash or comparison.
- [plain-recovery.md](plain-recovery.md): `recover` without `survive`, and the rule for counters.
- [proof-on-disk.md](proof-on-disk.md): a minority waits for proof, which a later launcher reads from its disk.
- [pytorch-backend.md](pytorch-backend.md): an adapter for PyTorch 2's dispatcher that is compiled on first use, and the wheel and the conda package.
- [real-sites.md](real-sites.md): ranges of ports, choosing an address, and checking what a path can carry.
- [replaced-tests.md](replaced-tests.md): whether the tests of 0.5 are as strict as those that they replaced.
- [fresh-seeds.md](fresh-seeds.md): how many fresh seeds the new data path has had, and the runs of the expected failures.
- [stricter-judges.md](stricter-judges.md): the excuses that the judges of trials lost, and those that the brief needs.
- [known-bugs.md](known-bugs.md): what became of each bug that was known at c69290e7.
- [scenarios.md](scenarios.md): the reproductions of bugs become tables, and what their first run showed.
- [unity-builds.md](unity-builds.md): why each folder is compiled as one unit, and what that hides.
- [ci.md](ci.md): the order of the stages, scheduling by measured load, and where the time goes.
- [rare-failures.md](rare-failures.md): running the tests of real processes over and over, and the races that this found.
- [shared-slots.md](shared-slots.md): barriers and small reductions directly in shared memory.
- [shm-memory.md](shm-memory.md): a page for each pair of a dense machine.
- [starved-gather.md](starved-gather.md): why a gather among polling ranks that share cores took minutes.
- [strides.md](strides.md): faces that are packed record by record.
- [tables.md](tables.md): the job layer at 65,536 ranks, with its lists kept once on a machine.
- [tcp-provider.md](tcp-provider.md): packets in TCP connections, for networks without UDP.
- [top.md](top.md): how `sennit top` reaches every machine, and finds the slowest.
- [trying-the-new-interfaces.md](trying-the-new-interfaces.md): a user's attempts on commits, identities, owned regions and plain keys.
- [ulfm.md](ulfm.md): an MPI job that survives a lost machine.

## The others

**Measurements**

- [night.md](night.md): designing a job that runs alike over three libraries and in the simulator.
- [first-version.md](first-version.md): all that version 0.1 measured, and the untuned baseline before it.
- [second-version-speed.md](second-version-speed.md): version 0.2 against 0.1 and the baselines, with every run.
- [third-version-speed.md](third-version-speed.md): version 0.3 against its targets and both earlier versions, and where bulk loses.
- [costs-of-0.4.md](costs-of-0.4.md): what the fixes of version 0.4 cost.
- [release-0.5.md](release-0.5.md): the release's figures, against 06e6643e and the first version.
- [speed-of-0.5.md](speed-of-0.5.md): version 0.5 against 06e6643e and the baselines, with every run and the aims that it misses.
- [bugs/](bugs/README.md): a page for each bug that was found in version 0.3 or in its fixes.

**Messaging and progress**

- [matching.md](matching.md): tag matching in constant time, and cheaply when it is easy.
- [busy-peers.md](busy-peers.md): less working state when thousands of peers are busy at once.
- [routes.md](routes.md): one order of messages for a peer that two transports can reach.
- [progress.md](progress.md): the lock, the polling and the sleeping.
- [waiting.md](waiting.md): why a waiting thread yields its core before it sleeps.
- [takeover.md](takeover.md): how the progress thread learns that the application has left the library.
- [requests.md](requests.md): request handles that cost the completion queue nothing.

**Speed over the network**

- [short-path-udp.md](short-path-udp.md): header prediction for datagrams.
- [two-hosts.md](two-hosts.md): where a small message's time goes between two hosts.
- [fewer-sends.md](fewer-sends.md): where a step's time goes, a way to measure 1%, and some thirty ideas of which four paid.
- [coalescing.md](coalescing.md): what may wait to share a packet.
- [ack-policy.md](ack-policy.md): from two or three packets for each small message to about 1.3.
- [bulk.md](bulk.md): large transfers on a clean network, and why splicing was removed.
- [checksum.md](checksum.md): the CRC's real cost, and copying while summing.
- [kernel-udp.md](kernel-udp.md): what each way of using a socket costs.
- [direct-adapter.md](direct-adapter.md): the emulated adapter's descriptors, and when its thread sleeps.

**Congestion and paths**

- [incast.md](incast.md): what thousands of simulated senders changed in grants and congestion control.
- [collapse.md](collapse.md): why the load must fall when most packets are lost.
- [overload.md](overload.md): how overload was taken for loss, at 200 µs a packet.
- [scale.md](scale.md): four faults of scale that only real processes showed.
- [paths.md](paths.md): routing around a broken path without mistaking a slow peer for one.
- [adapters.md](adapters.md): striping bursts over several adapters.

**Shared memory**

- [shm-sessions.md](shm-sessions.md): meeting a local peer, and leaving nothing behind.
- [shm-rings.md](shm-rings.md): the rings, and which of them to poll.
- [far-cores.md](far-cores.md): when a sender writes shared memory past the caches.
- [shm-large-payloads.md](shm-large-payloads.md): two copies or cross-memory attach, and why both stay.
- [one-host.md](one-host.md): the whole path between two processes of one machine.
- [small-messages.md](small-messages.md): MPI's small broadcast and reduce through outboxes, and six trials on the local path that gained nothing.
- [local-path.md](local-path.md): counts in place of delivery ACKs, shortcuts for plain messages, and flag bytes.
- [quiet-sockets.md](quiet-sockets.md): how often a caller that spins for something else reads a quiet socket.

**Jobs and failures**

- [joining.md](joining.md): how 8,000 ranks learn each other's addresses.
- [collectives.md](collectives.md): one tree for every collective, and a check that ranks agree.
- [crowded-cores.md](crowded-cores.md): why 64 surviving ranks on a slow core gave each other up, and did not join.
- [dense-steps.md](dense-steps.md): what a step costs with 32 ranks on a core, why a quicker all-reduce does not help, and retransmissions without loss.
- [starved-processes.md](starved-processes.md): asking the kernel whether a silent process only waits for a core, late refutations, and what waiting costs.
- [crashes.md](crashes.md): proving a crash at once, and when a minority may go on.
- [exits.md](exits.md): a rank that exits right after its last call harms nobody.
- [restarts.md](restarts.md): being told of a restart, and sessions that lapse while idle.
- [epochs.md](epochs.md): a new epoch on the same sockets, and fork.
- [checkpoints.md](checkpoints.md): which version is the last, and how a save overlaps its copying with its sending.
- [lifetimes.md](lifetimes.md): what holds state about a peer, what ends it, and the test of each combination.

**Bindings and tools**

- [libfabric.md](libfabric.md): a provider too thin to break a promise.
- [python.md](python.md): one queue under many threads and event loops.
- [python-latency.md](python-latency.md): what a message costs in Python, and cheaper calls into C++.
- [pytorch.md](pytorch.md): a back end in Python, training that needs no checkpoint, and where gloo is faster.
- [observing.md](observing.md): looking into a running process.
- [explaining.md](explaining.md): finding the critical path of a large job.
- [packaging.md](packaging.md): wire versions, the wheel, and proof that MPI used the provider.

**Jobs**


**Testing and security**

- [simulator.md](simulator.md): the bugs that it found in the library, and the mistakes in its checkers.
- [second-look.md](second-look.md): defects where two features meet, from two reviews.
- [memory-creep.md](memory-creep.md): what grows in a long run, allocation by allocation.
- [security.md](security.md): reviews, attacks and fuzzing.
- [encryption.md](encryption.md): the cost of AES-GCM, and why Sennit gave up its own code for it.
- [aegis.md](aegis.md): AEGIS-128L on several packets at once, its roof, and how a session's cipher is chosen.
- [encryption-by-default.md](encryption-by-default.md): why packets are encrypted by default, and what that costs.
- [no-key-in-the-clear.md](no-key-in-the-clear.md): what each launcher does with the key, and why `encrypt` has two states.
- [limits.md](limits.md): twelve limits that no fix can end, each with its proof.
- [encrypted-twins.md](encrypted-twins.md): tests in both modes, and which planted faults each of them catches.
- [owners.md](owners.md): each mechanism owns its state, and is handed only what it needs.
- [layout.md](layout.md): ten folders, what a user builds, and the lines before and after.
- [one-of-each.md](one-of-each.md): one benchmark driver and one checker of real processes.
- [ways-of-leaving.md](ways-of-leaving.md): what a closed region and a destroyed job tell the others.
- [leavers-evidence.md](leavers-evidence.md): a machine leaves only once a restore has been rehearsed without it.
- [chained-jobs.md](chained-jobs.md): what chains of real jobs found, with every fault of disks and machines drawn together.
- [vocabulary.md](vocabulary.md): the field's words in place of our own.
- [short-manual.md](short-manual.md): what left the README, the changelog and the users' pages, and the code that serves only old programs.
- [changes-0.5.md](changes-0.5.md): every addition and fix of 0.5, of which the changelog has a summary.

- [stall-guards.md](stall-guards.md): time limits of tests that excuse what others take from their cores.
- [applications.md](applications.md): MPI programs, PETSc and Python with encryption, a stall at the end of a grant, and where the gaps are.
- [fewer-lines.md](fewer-lines.md): what the data path lost, and why no device reads the application's memory.
- [cost-per-byte.md](cost-per-byte.md): where a byte's time goes, prefetching under the cipher, and a worker that sends for many peers.
- [waking-workers.md](waking-workers.md): why phases got slower, when a worker pays, and what the ACKs of delivery ACKs cost.
- [on-intel.md](on-intel.md): profiles on an Intel Xeon, two faults in sealing, and the verdict on remembering a crowded core.
- [one-data-path.md](one-data-path.md): one pair of functions seals and opens every burst, with a cipher or a checksum.
- [where-the-time-goes.md](where-the-time-goes.md): the night of 8,000 ranks phase by phase, beside its limit, and what to speed up.
- [validating-paths.md](validating-paths.md): paths that drop large bursts or mark every packet, and addresses that last.
- [exporter.md](exporter.md): one exporter a machine, which asks the local processes and stays up between jobs.

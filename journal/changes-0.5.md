# Every change of 0.5

The changelog of 0.5 had grown to 7,800 words, since each fix had added a line, and the steps of upgrading were lost among them. [It](../CHANGELOG.md) now has a summary, and [a page of the manual](../docs/upgrading.md) has the steps.
These are its other lines as they stood. Later ones overrule some earlier ones, and many concern faults that no release had.

## Added

- Small messages within a machine are confirmed by a count, and take a quarter fewer instructions. Plain sends and receives are cheaper to post on every route.
- Without ULFM, `sennit mpirun` [ends a job whose machine is lost](../docs/libfabric.md#a-lost-machine), whatever its ranks wait in, and one that cannot finalize since it has gone on over a second adapter. `sennit srun` sets MPI up under Slurm. The plug-in says so if it cannot start for lack of memory.
- `sennit batch` and [one script](../docs/slurm.md) take a native or MPI job under Slurm through crashes, lost nodes and time limits, with a true record. [A farm in Python](../examples/python/farm.py) is there to copy.
- [`watch`](../docs/api.md) waits for a peer to fail or close, in C++, C and Python.
- A collective that waits for a late rank costs about as much as idling under `survive`. Without it, it opens half as many sessions.
- Encrypted sessions take the short path, seal and open whole bursts, and hold their own keys. `sennit sim --naive` now only lifts the bounds on buffering, and `--naive-timeout-ms` is gone.
- On a machine with idle cores, [a worker seals and sends](../docs/internals/lanes.md#many-peers) for a rank with several busy peers, and a large transfer uses up to eight threads. `SENNIT_LANES=1` turns both off.
- Packets are encrypted with [AEGIS-128L](../SECURITY.md#the-ciphers), which has keys of 128 bits, where both sides have AES instructions. `SENNIT_CIPHER=aes-gcm` keeps AES-256-GCM. `sennit info`, `sennit doctor` and the night's report name the cipher's code and the processor.
- The seeded runs of `sennit sim` encrypt by default, and take `--mode`. With `--mode drawn` a seed gives the run that it gave before. Chaos trials that may be plain have twins named `sealed_NAME`.
- [Checkpoints on disk](../docs/checkpoints.md#on-disk) outlive the job and a power cut, and open in every later release. Give a `Checkpoint`, or `sennit.torch.survive`, a `folder`. `sennit checkpoint` lists and verifies them.
- Under DistributedDataParallel, a commit of `survive` sends only what differs between ranks, as does a `Checkpoint` after `skip_alike`. The loop's `wait=False` lets that travel while training goes on.
- [`accumulate`](../docs/api.md#accumulates) adds an array of any size to remote memory, at about a write's speed. With a tally it may be repeated, and still counts once. Long sums by Open MPI 5's `MPI_Accumulate` use it.
- [Strided arrays](../docs/api.md#strided-arrays), NumPy's views among them, are sent, received, read, written and accumulated without packing.
- There is [a Fortran module](../docs/fortran.md), which takes array sections.
- A surviving job can [keep spares, grow, give machines back on notice, and split into teams that fail alone](../docs/growing.md), also under `sennit.torch.survive`, which has no teams. `sennit run --spares` keeps some on every machine. `examples/farm.cpp` is a farm of shots.
- Large transfers use idle cores and several flows, by [lanes](../docs/internals/lanes.md). `SENNIT_LANES` caps the threads, and `SENNIT_FLOWS` the source ports.
- Small packets for several processes of one machine [share one send](../docs/internals/bundles.md), also under MPI. `SENNIT_BUNDLES=off` turns that off. Under Open MPI, a small `MPI_Alltoall` [sends once to each machine](../docs/internals/libfabric.md).
- Small messages, reads, writes and atomics from many processes of one machine to one busy receiver [travel together](../docs/internals/fan-in.md), also at first contact.
- [Machines tell each other which of their processes run](../docs/internals/liveness.md), so waiting costs packets for each machine, and not for each rank. A killed process is reported at once under any launcher, if another of the job is left on its machine and the provider is not `tcp`.
  Among hundreds of idle sessions, a fault of one pair of ports [can still be reported late](../docs/promises.md#what-p4-needs).
- With PyTorch 2, Sennit is [a back end of torch's dispatcher](../docs/pytorch.md#what-works), so DeviceMesh, FSDP2 and `torch.compile` work. `"cpu:sennit,cuda:nccl"` is accepted, but has not run on a GPU. Also new are sparse sums, and Sennit's groups under a default group of gloo's.
- [`sennit top`](../docs/observing.md#sennit-top) shows a running job's machines, names the slowest, and serves Prometheus.
- The wheel carries the libfabric provider, and there is [a conda recipe](../docs/installing.md#with-conda).
- Under `sennit mpirun --with-ft ulfm`, an Open MPI 5 job [survives a killed rank or a silent machine](../docs/libfabric.md#a-job-that-survives-failures).
- `sennit mpirun` works with MPICH. An MPI job's errors name the peer's rank and host.
- An `Identity` names an address and its incarnation, as text or bytes, in C++, C and Python. Python has `peers.restarted`.
- `Domain::allocate`, `sennit_allocate` and Python's `allocate` make regions that own their memory.
- A buffer in a GPU's memory is refused with `device_memory`.
- There is [a network plug-in for NCCL](../docs/nccl.md).
- Barriers and small reductions and broadcasts of a group on one machine are made directly in shared memory. 192 ranks keep about 0.5 MB of shared memory each, and not 3.
- Under Open MPI, so are [`MPI_Barrier` and a small `MPI_Allreduce`](../docs/libfabric.md#small-collectives), which also cross the network only once among a few machines.
- `SENNIT_PORT=20000-20099` keeps every socket of a job within [a range of ports](../docs/network.md#firewalls).
- The provider `tcp` runs jobs [where UDP is blocked](../docs/network.md#without-udp). Errors and `sennit doctor` suggest it.
- [`sennit exporter`](../docs/observing.md#sennit-exporter) serves Prometheus the counters of a machine's jobs, and stays up between them. It comes with alert rules.
- `sennit night` has `--compute-ms` and `--sleep-ms`, and [`--timeline`](../docs/night.md#where-the-time-goes) shows where its time goes.
- An ordinary user gets room for arriving packets on [stock kernels](../docs/network.md#stock-kernels) too. `sennit sim gather` has `--any-source`, and `sennit sim flood` has `--hold-ms`.

## Fixed

- After a slow join, the first large message to a peer could be refused as too old, and sent again.
- Where dozens of ranks share a core, the progress thread no longer wakes for each packet of a rank that only waits for its turn.
- Under the launcher of MPICH 5, a rank on a machine with several adapters could take one that the others cannot reach.
- A machine that left on notice could wait 8.5 s and say to keep its disk, if other machines got notice a moment later.
- A message that ended just within its receiver's grant waited 2 ms for its last bytes. A ping-pong of 256 KiB could meet that in every round.
- Between machines with many sessions, a one-way cut that changes its direction is reported within 10 s.
- Under `survive`, the restart of a rank that had died just after `join` could not find its job without the root or its machine's contact point.
- While its sender held messages, a message that was put back could go to the later of two receives.
- First contact within a job needs no round trip even after a join of over 8.5 s, after a recovery, or hours later, once the ranks have made a barrier, an all-reduce or an all-gather.
- A receive from any peer for one tag asks only those senders whose held tags may match it, so it no longer takes packets in proportion to the job.
- A late or repeated acknowledgement in an idle session no longer holds its next message up until a keepalive, which in a large job could take over a minute.
- A full receive queue still admits one receive for each peer that no other names, so the root of a gather can post them all, however large the job.
- A gather from any peer is no longer quadratic above 32,768 senders, since one header is kept for each sender beyond `SENNIT_UNEXPECTED_MESSAGES`. Payload that a receiver cannot keep is no longer fetched twice.
- A path that drops only large bursts, or marks every packet with ECN, no longer slows a job to a few percent.
- A rank takes a routed address on `lo` before 127.0.0.1, and a lasting IPv6 address before a temporary one.
- A replacement that has not restored no longer waits for ever after notice, if nobody stays and the checkpoint is flushed.
- A job on other or stale disks no longer begins afresh or restores an older version unasked, and a job of another size no longer leaves parts or ranks out. Checkpoints on disk have format 4.
- Under `sennit.torch.survive`, a first call, a survivor and a replacement [take one path](../docs/internals/training.md#the-one-path). A failure or an older folder no longer detaches what `train` has added, shifts its draws or drops a wrapper, and an added rank repeats no counts.
- A machine could leave on notice, with status 0, with the only files of a checkpoint: if that was closed, not yet restored, half committed or damaged elsewhere, if the process was a restarted spare, or if the leader died while the spares were paused.
- Ranks that left together could fail for lack of room on a disk that had enough for the version.
- By default, `sennit mpirun` sent `SENNIT_KEY` in the clear, and ranks relied on keys that `mpirun` or Slurm had sent so. `SENNIT_ENCRYPT=1` now means the same as the default.
- On PyTorch 1.13, whoever overheard a shared `TCPStore` could mix two unnamed jobs.
- An exit handler that freed a region's memory and then waited in the library had that memory served to peers.
- Fortran moved only the declared type's part of a polymorphic scalar, and other elements for a section of an array of `character(len=:)`.
- A job that is unfinished, or has lost a team's work, no longer exits with 0, and `sennit run` stops restarting a rank whose job is over.
- `restarted` at a new address could take an earlier holder's message for the peer's.
- `refresh` could fail an operation in the name of the rank that had taken its peer's port.
- A dead rank was reported as `peer_refused` if one of the library's own endpoints had taken its port.
- A repeated accumulate no longer mixes two computations unless you allow it, and Python shows no message out of order without an error.
- `sennit top` reaches ranks over second adapters and detours, and names no machine whose lead may be chance.
- A peer that was given up during a cut learns so when the cut ends, also in a job of thousands, where its operations could stay pending for many minutes.
- `tcp` connects at round trips of over a second. A receiver's own pause no longer puts its error off there.
- In Python, discarding a silent peer's message no longer delays the error of a loop that polls that peer.
- A `recover` that is repeated after `std::bad_alloc` reports the lost ranks.
- Ctrl-C during a PyTorch group's first asynchronous call comes out as itself, and the group's later futures end.
- `refresh` shuts out all replaced lives, however many restarts it has missed.
- In Python, a receive whose wait has timed out stays with its peer after `peers.replace`.
- A packet that is 78 hours late no longer passes for new. Each packet's header has grown by 2 bytes.
- A write under a chosen key could land in a restarted peer's memory.
- An idle peer took over 128 bytes once a packet to it had been repeated, or it had been slow to answer.
- Another domain could take an old incarnation's message just after its successor was met.
- `restarted` also shuts out an old life that was never met, and drops what an earlier holder of the successor's address has left.
- Over 1,024 writers with immediate data wait at a full queue, and no longer fail.
- Ctrl-C in `sennit run` or `sennit mpirun` also ends the script that called it.
- A path with a round trip of 130 ms or more no longer falls to a few packets at a time.
- `--grace` ends a rank that has frozen behind a script. A full standard error of another user's stops no recovery. Without `survive`, `recover` finds a lost launcher sooner.
- A spare that misses the whole of a short job exits with 0. A restart waits until its IPv6 address can be used, and no longer says that a finished job must be started anew.
- A destructor that waits in the library no longer gives a leaving rank's readers `bad_key`, and a failure outside the job no longer hides a failed `finish`. `sennit run` gives the status of a rank that closes its endpoint before it exits.
- An `exchange` fails if the ranks disagree about an earlier call.
- With `tcp`, `sennit doctor` and its survey find loss and dropped large packets. `sennit top` does not blame ranks that have exited, and is not misled by an old receive from any peer, or by an idle rank that gets its core late. It also sees ranks that wait in `recover` or `finish`.
- With several adapters, `sennit doctor HOST` and its survey try every link, whichever address names the host.
- `refresh` and `recover` take in restarts that have each other's former ports, write off no live rank, and wait only once for silent ones.
- `sennit run` no longer exits with 0 if notice comes after all members have crashed. In an elastic job, one rank's last failure leaves the others their restarts.
- `sennit run` works under `stty tostop`, ends a job whose rank reads from the terminal, and obeys signals while the root's name does not resolve.
- A replacement that has a dead rank's ports is not written off for that rank's exit.
- A child of `_Fork` or of a raw `clone` is refused its parent's endpoints, as any other child is.
- In Python, no thread is shown a later message while another's peek holds the report that an earlier one was lost.
- A restore no longer gives an older version, or `data_lost`, because a spare of the job is late or a machine fails before it. The disks of spares and other teams are told of the version, and a restore waits for the machines that it needs.
- Before ranks leave on notice, `resize` puts every part on the disks that stay.
- A team of one that is cut off or paused stops saving, so its successor can.
- `sennit checkpoint verify` fails for links that a job refuses, and for a missing team. It passes over names that no job reads, such as `checkpoint.bak`.
- A job can save and flush after all the ranks that restored from disk have been replaced. A version that is lost after writes to a full disk gives `data_lost`.
- A checkpoint that a job began afresh never replaces an earlier one on a disk that comes back, whatever their versions' numbers.
- If all ranks leave with state that is only in memory, they get `data_lost` in a job with teams too, and beside a checkpoint that has a folder.
- An error on the wide endpoint no longer hides that a `Job`'s destructor could not finish.
- On Open MPI 5, one-sided calls take detours too.
- A root that starts a few seconds after a rank has failed hears of that, and does not wait out its join.
- On MPICH, `MPI_Dist_graph_create` no longer gives ranks wrong edges. On Open MPI, nonblocking and persistent sends no longer leak their datatypes.
- Open MPI's `MPI_Gather`, `MPI_Bcast` and `MPI_Allgatherv` are right if ranks give different datatypes, and so is MPICH's `MPI_Isendrecv_replace` of a derived one.
- MPICH's `MPI_Mrecv` no longer crashes after a probe from any rank. Under another launcher than `sennit mpirun`, set `MPIR_CVAR_CH4_OFI_ENABLE_PT2PT_NOPACK=0` for that.
- Fortran refuses an assumed-size array such as `a(0:*)`, of which it moved nothing. An allocatable or pointer of assumed rank whose last upper bound is -1 looks the same: pass `a(:)` from within `select rank`.
- A write with immediate data waits for room in its target's completion queue, where it failed with `out_of_resources`.
- An NCCL rank that exits without destroying its communicator no longer fails the sends that it has received.
- On Open MPI 5, `MPI_Comm_spawn` across hosts no longer crashes a daemon of the launcher.
- A collective of over 32 segments can no longer succeed with a wrong block after a session was lost.
- An answer to a completion's `peer` no longer reaches the next owner of a freed number.
- Receives that are each withdrawn within a round trip get a message that its sender is holding.
- A withdrawn Python receive, and a message that it gives back, follow their peer through any number of restarts.
- Python's tasks see messages and writes in order under `asyncio.wait_for`, and a wait for a counter ends when its endpoint closes.
- A failed `flush` says "did not happen" only if that is true of all of its injects.
- Over IPv6 too, `fi_av_insert` takes a closed peer's name again, and keeps its injects.
- Under `sennit.torch.survive`, frozen sets keep their order, and variables of `train` follow the data that a round has replaced. A pruned weight may be pruned further, and a job may shrink with objects that `copy.deepcopy` fails on.
- Under `sennit.torch.survive`, a commit waits for pending collectives and receives, a model may change its dtype, and a shard of one row is restored, as is a parametrization that was removed after the loop. Functions that a round has changed, and `zip(stream, state.steps(n))`, are refused and no longer give other weights.
- Under `sennit.torch.survive`, a failure no longer changes an array's layout, a read-only view, a new module's hooks, a hook's variables or a method that `train` has wrapped. It no longer splits a new layer from an optimizer of `state.restore`.
- Under `sennit.torch.survive`, a folder of an earlier release whose loop has replaced a layer or a model stays usable after the first job. An optimizer's `step` that a round has wrapped is refused, and no longer dropped by a failure.
- Under `sennit.torch.survive`, `model = DistributedDataParallel(model)` outlives a failure, and an old wrapper raises an error where it let the ranks train apart. The loop must come before any generator in a `zip`, and its workers keep no old copy of a data set's variable.
- Under `sennit.torch.survive`, a `recv` from a rank that waits to commit is an error, and no longer a wait until the timeout.
- Several threads can call `refresh` across a cut to the root's machine.
- A session that takes a detour or a second adapter gets `peer_exited` promptly when its peer crashes.
- A waiter that has asked in vain for 7.2 s does not listen again after a pause of its own. A message that lay unread during such a pause no longer puts its receive's error off.
- A process of another machine that is silent for want of a core is reported within 10 s, where it got 17 s more. Raise `SENNIT_PEER_TIMEOUT` if dozens of busy ranks share each core.
- Two pauses of 4.5 s in turn no longer fail a busy session with a round trip of 300 ms.
- A blocked port is reported in time although its process exchanges small messages, or all whom it could ask are slow.
- An overloaded process with few peers no longer keeps a cut between two ports from being reported.
- torch's `recv` from any rank fails when a rank exits with a status other than 0, and no longer takes a finished rank for dead during a short outage.
- `sennit doctor` finds bad settings, stateful firewalls, broken TCP paths, and machines that differ in version, encryption or protocol. Its survey finds loss and black-holed MTUs.
- `sennit top` works beside another, shows all teams, keeps showing a stopped machine, and blames no rank that nobody can be waiting for.
- `sennit run` gives the status of the rank that caused a failure, gives ranks and their filters 2 s, spares a job that has recovered, and keeps an ignored Ctrl-C ignored.
- Signed or padded numbers, `SHM` and a key file with a byte order mark are read as they were meant. A root of the other IP version is refused at once. A job starts with any `SENNIT_UNLISTED_PEERS`.
- A sum or product that is a NaN always has the same bits. Registration finds an inaccessible page without /proc too.
- A collective can no longer succeed with another call's data by overtaking one about which the ranks disagree.
- Python's collectives take strided outputs and single records, refuse lists whose elements NumPy would change, and can be awaited while the event loop's executor is busy.
- In torch, a sparse sum goes on in the background, a callback may wait for a later future, torchrun can restart a job that crashed early, and `backward` notices a tensor that a gather has overwritten. A loader's workers outlive notice by `TERM`. The compiled back end is not kept below a folder that others can write to.
- Neither last words nor another user's large transfers use up a range of ports.
- `hand_over` no longer hangs after a past flood, and a counter counts a refused request as an error.
- A short outage no longer stops large messages to a machine, and many readers no longer fill the memory of a region's owner.
- `restarted` and `refresh` keep a message that was put back, since its send has succeeded.
- A job's messages no longer reach another rank, team or job that has drawn a dead rank's port, also under MPI and NCCL. A new team's first message names its sender.
- On MPICH, `MPI_Rget` fills a derived datatype before it completes. On Open MPI 4, cancelling a send no longer crashes, `MPI_Mrecv` answers a synchronous send, and `osc rdma` is refused where it would reach the wrong rank.
- On Open MPI 5, a put of constants, a truncated synchronous send and a first receive from a lost machine no longer hang, and ULFM reports a lost machine while other ranks compute.
- `fi_mr_reg` takes reserved and read-only ranges. Atomics, counters and discards follow libfabric's manual.
- NCCL gets an error for a rank that is lost while the two connect.
- Spares that are already lost no longer take a job's quorum, and one that misses the job's end exits with 0. A repeated `--begin` joins the running job.
- A surviving job outlives a rank under `srun --mpi=pmix`, and the farm outlives its keeper's failure in the last round.
- Without `survive`, all survivors get the same `Recovery`, and `recover` ends if no restart can come. A log line no longer waits for a stream that has just filled.
- A second default group of torch's that numbers a launcher's ranks otherwise is refused.
- Under `sennit.torch.survive`, a failure no longer changes a rate or a copy of the model that `train` takes before its loop, a wrapper's parameters and options, the grad mode, the order of an epoch or a set, or what workers load. Pickled objects are restored in place, and what a later job adds to `State` is kept.
- A `DataLoader`'s workers outlive notice by `TERM` in any job. On PyTorch 2, ranks compare their store's prefixes, so overhearing a shared store no longer mixes jobs.
- Under `sennit.torch.survive`, a failure no longer repeats or leaves out code around a commit, and a spare on another machine changes no bit. Tied weights, views of arrays, hooks, buckets, scalers and spawned generators come back exactly, and a job that shrinks keeps the lost ranks' data.
- Fortran sends the bytes that its caller named, also of components, sections of pointers, wide text and expressions, and a restore on fewer ranks no longer drops parts silently.
- `sennit mpirun` exits with 0 only if the job has finished, lets the ranks' scripts finish, and ends when a failed job is over, also if a machine is lost after `MPI_Finalize`.
- Under ULFM, calls on windows and `MPI_Isendrecv` report a failed rank. On Open MPI 5, `MPI_Win_start` and `MPI_Win_wait` notice a silent one. Threads no longer deadlock in `coll/adapt`.
- On Open MPI 5, a collective under ULFM no longer succeeds with a wrong result, a restarted `MPI_Bsend_init` sends only its own data, and a truncated receive reports its message's tag.
- A rank that returns 1 from `main` gives its readers a `PeerFailed`, and no longer hangs a surviving job. A stale key no longer makes a job recover for ever.
- The first rank to leave by an error no longer keeps it from the others, and a forked child of `multiprocessing` closes its endpoints when it ends.
- Another user who takes a dead rank's port reads nothing, and what `sennit top` asks and is told is encrypted. Clients of `sennit top --listen` cannot make it grow, and labels are always UTF-8.
- Over `tcp`, a caller without the key gets no packets of a live endpoint, and cannot use up descriptors. A path that silently drops large packets no longer fails a send.
- A checkpoint's file that cannot be read is a `system` error, and is no longer called lost and replaced. So are unreadable disks on half of the machines, or on more than `copies`.
- Ranks that leave on notice first hand on their copies of every checkpoint, also while `recover` waits, and a save under notice keeps its full protection. A leaver whose files nobody has taken waits for a paused spare, and a disk keeps the mark of a durable version until a later one is durable.
- Ranks on several adapters of one machine count as one machine, and notice to one launcher reaches no other container.
- After notice, `sennit run` kills no rank, and the signal ends no forked worker unless its own rank sent it.
- A restore finds versions on the disks of spares and of other teams, and a later job finds the work of a team that replaced a dead one. The guide's recipe for growing works as printed.
- A stalled `/var/tmp` holds up no recovery, and a Python program that ends without `close` still writes its last checkpoint.
- A job no longer deletes a version that it has overlooked on a spare's disk, and a restore refuses to choose between two histories, even in one folder.
- A full or stalled disk no longer stops saves or restores in memory, an interrupted commit no longer keeps a disk full, and a recovery no longer drops a pending write.
- A reader neither starves beside a writer, nor takes its folder by `flush`, which only makes up for lost files. A damaged file hides no intact one in a merged folder.
- `sennit checkpoint verify` keeps teams apart, works on a running job's folder, and fails for a checkpoint that has lost all its versions.
- A remote write stores each byte once, and the injects that a restart loses are counted in that restart's event.
- `join` refuses MPICH's `mpirun`, under which every rank became a job of one.
- `sennit run` reports a rank that fails after `finish`, and the tools read numbers with leading zeros as decimal.
- In Python, a message whose receive was cancelled can still be received after the endpoint has closed.
- A sender whose data only trickles through a fault no longer keeps the receiver's whole window.
- Heavy random loss is no longer taken for a full queue, which held accesses up for seconds.
- A process that gets little of a core, such as the root of a gather on a crowded machine, is no longer kept busy with keepalives.
- A process that is silent only because it waits for a core gets up to 17 s more before it is given up, and a late refutation of a suspicion no longer ends an epoch.
- With many ranks on each core, a large job no longer floods its bootstrap server, and ranks that wait to join leave the core to the others. A rank that ends an epoch over a silent peer [names it](../docs/recovery.md#what-a-recovery-says).
- [The ranks of a machine pace their grants together](../docs/internals/protocol.md#the-machines-pacer), so an incast to a dense machine, or through a full link in mid-network, drops little.
- A kernel's stock socket buffers, or a shallow queue, no longer starve a long path, and a policer is not flooded. One lossy sender no longer slows the others, and a root calls back the senders that it had no room for.
- A rank of a job of 65,536 needs [about 15 MiB of its own](hubs-0.5.md#memory), and 21 while it plans a restore, since the ranks of a machine share the job's lists.
- A silent machine costs a surviving job a second less, and `finish` fails within 10 s, or a second later soon after another rank's short outage. Recovery no longer keeps the cores of a crowded machine busy.
- A collective hears of a member's death in time, also if all the other members are late, or if thousands of groups are busy.
- A minority goes on also if the ports of the dead ranks have new owners.
- With PyTorch 2, `all_gather_into_tensor` failed, a functional collective's result crashed the process, and Ctrl-C in `backward` became a `RuntimeError`. `import sennit.torch` no longer wraps torch's functions.
- On Open MPI 5, windows work under `MPI_THREAD_MULTIPLE` and with `SENNIT_PORT`, machines need no common home, and spawned ranks get the job's settings.
- A long remote read between machines is about as fast as a write. It took twice as long or more.
- An Open MPI job ends a second sooner, and `sennit mpirun` no longer waits for a lost machine.
- `fi_getinfo` chooses the address that routes to the destination, and honours a hint of the IP version. `fi_av_open` and `fi_cq_open` say which type they chose.
- A job on two machines keeps its checkpoint when the first machine's launcher ends or is killed: start that launcher again.
- Without `survive`, a rank that dies of an exception amid a save or a collective no longer ends the others.
- A program that counts from `Counter::value` no longer recovers again and again after one failure.
- `restarted` no longer drops what a successor has left at closing.
- A peer's access can no longer crash a process that registered memory which its CPU cannot touch.
- With `reads_no_events`, a write could land in a restarted peer while the failure that told of the restart lay unread in a `Request`.
- Jobs that follow each other at one port no longer mix, and no job is refused because its machines run different commands.
- Head nodes, hosts with container bridges and hosts with IPv6 take [the adapter that faces the job](../docs/network.md#the-adapter), also if their names are at 127.0.1.1.
- The MTU of a route, and one that ICMP reports, no longer cost a stall. A host with jumbo frames sends full bursts to one without.
- A path that drops packets with ECN, or offloaded bursts, no longer fails a job. One route's refusal of offload leaves the others alone.
- Errors name a taken port under `mpirun`, a send that the kernel refused, and NAT. Spaces and quotes around a setting's value are ignored.

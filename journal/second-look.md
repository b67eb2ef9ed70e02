# A second look where features meet

After the features of epochs, witnesses, fork and put-back had landed, a review read the code afresh, guessed where two of
them meet, and tried the guesses. These were real. Each has a test that failed before its fix.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| An epoch's end, and shared memory | In a ring of four that lost a fifth rank 30 times, 21 of 60 errors on two ranks named a live neighbour. | The neighbour falls silent, as it does over the network, so the error is always the monitor's. Reporting `revoked` at once would have named nobody. |
| `recover`'s timeout, and `wait_for_replacements` | Each call began the wait afresh, so short calls never shrank the job. | The wait counts from the first call. |
| `recover`'s timeout, and Python | The binding revoked before each call, so a second call ended the epoch that the first had begun. | It revokes once for each recovery. |
| `recover`, and a lack of descriptors | It threw half-way into the epoch. The next call reported that nobody was lost, unlike the other ranks'. | The report is kept before anything is opened. |
| Put-back, and a failed session | The message was delivered after the failure. | The receive that would have had it fails. See [python.md](python.md). |
| Put-back, and a peer's number | After `restarted` at another address, or `remove` and `insert`, an old message was delivered as the new peer's. | It is refused. An address in every completion would have cost the short path. |
| A reduction's operation, and the groups' lock | An operation that owned a group deadlocked as it was copied or destroyed. | The engine only refers to it. |
| `close`, and its deadline | No FIN was sent, and peers waited for their own deadline. | One is sent all the same. |
| A second claimant, and a pause | A holder that was silent for 1 s lost its rank. | The question fails as any operation does. A restart after a machine's death now waits for the peer timeout. |

What cannot be mended: of several receives that run at once, a later one may have shown its message before an earlier one is given up. The
messages matched in order, and the only other choices are to lose the first or to ignore the cancellation.

## A third look

Another review did the same for introductions, the short paths, witnesses and checkpoints. Again each defect has a test that failed first.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| Put-back, and wildcards | A message that had matched by its tag, and was put back, overtook its sender's earlier messages with other tags (P2). | A message is numbered as it arrives, and not as it matches. |
| `restarted`, and kept sockets | An introduction that waited in the socket between two epochs was delivered after the application had reported its sender's restart (P5). | The address vector remembers the restart for endpoints that start later. |
| Exit notices, and `successor` | The successor of an aborted endpoint has the incarnation that a witness has declared gone. Anybody could fetch that notice, and end its sessions at will. | After epoch 0 a notice must echo a challenge. A new incarnation would have made the job's address table wrong. |
| A witness, and a second address | The kernel picks a port that is free at one address, but the witness needs it at all of them. With a quarter of the ports in use at another address, a job of two hung within 30 epochs. This is the likely cause of two rare failures of `tests/faults/crash_test.cpp` under load. | Ports are picked on the wildcard address. A witness on the exact address would share packets with a replacement. |
| The launcher as witness, and namespaces | Ranks that did not share the launcher's table still left the work to it, so a crash took the timeout. | The launcher's variable names its table, and not the key. |
| A reduction's exception, and the groups' lock | One that owned a group deadlocked as it was destroyed. | The engine holds a stand-in for it. |
| A failed group, and `close` | A rank that had heard of a mistake and left was blamed, as a failed peer, by one that the notice had yet to reach. | A closed peer is blamed only after the tree exchange. Telling all members before closing would cost the square of their number. |
| A named incarnation, and `remove` | The name outlived the number, so the first send to the address's next owner failed. | It goes with the number. |

These held:

- Requests and replies at full speed with random injects, buffered sends, fences, pieces, atomics, claims, cancels and truncation, over every provider, with
  small budgets, loss and encryption.
- Jobs of 2 to 5 ranks through 60 epochs of kills, revokes, closed endpoints, short `recover` timeouts and kills during `finish`.
- Checkpoints through 400 epochs of kills and revokes at random moments. Mappings and descriptors stayed level. The resident size
  over `direct` grows, from 16 MB at epoch 100 to 27 MB at 1,500, but the heap in use stayed between 2.3 and 3.7 MB from epoch 150 to 900: the rest is free heap.
- Buffered MPI sends beyond the room for copies, with wildcards, truncation, `MPI_Ssend`, and a receiver that sleeps 12 s after its sender has reached `MPI_Finalize`.
- On reading alone: nonces across sessions, epochs and forks; replayed introductions; the relay's checks; and the rule for minorities.

Two gaps remain. A fixed `SENNIT_PORT` at two addresses of a machine still gets no witness. And a stranger who binds a dead
endpoint's port before the witness does prevents the proof. In both cases the crash is reported after the timeout. The first has no simple mend: the witness would have to bind the exact
address, and if it were paused just then, it would keep a replacement out or take some of its packets.

## A fourth look

A third reviewer took put-back under backpressure, checkpoints, subgroups, exchanges, the back end of PyTorch, and membership across machines.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| Put-back, and backpressure | A message that was put back overtook an older one that its sender was holding (P2). | Both sides count the held messages, and a candidate bears its number. Keeping a place for each forgotten message would have made memory grow with the flood. |
| A checkpoint, and one rank's own error | In Python a value that could not be pickled, and in C a null pointer, failed on that rank alone. Its next save was then paired with the others' last, so one version mixed two steps. | The rank still makes the call, with a list that all refuse. Aborting would have cost an epoch. |
| A checkpoint, and NumPy | `restore` filled an array of another dtype or shape, if it had as many bytes. | The dtype and shape are saved as the name of an empty buffer, so all ranks refuse before anything is written. |
| A checkpoint, and `refresh` | The survivors kept their failed group for ever, while the restarted rank waited for them in a new one. | `Job::epoch` counts restarts too. |
| `subgroup`, and different lists | Ranks that listed the members in different orders got different results from one `all_gather`, with no error. | The list is part of the context, so they wait for each other. To report the mistake, `subgroup` would have to send. |
| `exchange`, and shared bytes | A receive could overwrite what was still to be sent. | It is refused, as in the other collectives. |
| torch's `send`, and its timeout | The send went on, and its receiver got, with success, a mixture of the old values and those written since. | The tensor is copied first. That costs one pass over it, but a send cannot be taken back. |
| A torch call, and `tensor.data = ...` | The call wrote to freed memory. | It holds the storage. |
| torch's `broadcast`, and `expand` | The root alone failed, since its tensor was written back. | It is only read. |

These held:

- Fourteen jobs of 6 to 10 ranks on 3 to 5 machines of netlab, which saved at every step for about two minutes. They met cuts, one-way cuts, even splits, broken flows,
  pauses, kills during a recovery and before a restore, revokes, short `recover` timeouts, and a fault during `finish`, with loss and encryption. All ranks agreed on every epoch, no restore
  went back on a save, and none hung. Three ended in `data_lost`, each after ranks on three machines had failed with `copies` = 2 and no restore in between.
- 400 random exchanges in shuffled subgroups, with up to 60,000 messages, and with sends or receives missing or of the wrong size, at up to 30% loss.
- `sennit.torch.survive` through 51 kills at random moments: the sum of the weights was that of a run without faults.
- torch's calls with aliased, strided, conjugate, empty and scalar tensors, several waiting threads, a fork, a dropped work, a destroyed group and a late rank.
- Two checkpoints whose saves overlap; one that is dropped during a save, or used after its job has closed; a subgroup that is aborted before the others make it.
- On reading alone: the path search, the relay, the short path, and the latest changes to the probe budget.

Two surprises follow from the definitions, and stay. An average of float16 is infinite if the sum is beyond 65,504. Two calls that are under way at once on the same tensor race.

## A fifth look

A fourth reviewer took recorded packets, and calls that fail on one rank alone.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| A collective, and one rank's lack of memory | A call that threw before it had its number failed on that rank alone, so the others took its next call for that one. An `all_reduce` then mixed two steps, with success. So did gathers, `split` and checkpoints. | The rank aborts the group. If it cannot, or the others may be in a group that it could not make, it closes the collectives' endpoint. A barrier after `split` would have hidden a peer's failure behind an abort. |
| Python's `split` and `Job.all_gather`, and one rank's bad argument | The same, with a colour that is no integer, or a value that cannot be pickled. | They abort the group, as the other calls do. |
| A nonblocking call, and lack of memory | Its request was destroyed under the groups' lock, and waited for that lock. | The request is made after all that can throw. |
| A failed group, and lack of memory | If the failure could not be spread, a call that had no transfer left never ended. | The calls end all the same. |
| An abort from within `session_ended`, and the session that replaces it | The abort was erased. No client of today is known to make one, but the interface allows it. | It is kept, and ends the new session. |

These held:

- Four transports on a virtual network, against somebody who records every kind of packet and plays it again, to any address and from any. With encryption it
  also strips and swaps envelopes, cuts out hellos and forges resets. That met introductions, restarts, aborts, cuts, relays and up to 24% loss in 46,000 runs, with
  90 million replays. Nothing was delivered twice, out of order, or from an old incarnation. Every pair healed, and a dead peer was given up in time.
- The same with witnesses, their recorded notices and forged ICMP errors, in epochs 0 and 1: 15,000 runs.
- Memory that runs out for good at each allocation of a save, a restore, a `split` and a nonblocking call.
- On reading alone: the plug-in's names with incarnations, roll calls, the short path over datagrams, and torch's calls that cannot start.

One limit stayed, and has [since been mended](paths.md#a-search-must-end-in-time-for-a-pause). In 5 of the 46,000 runs the attacker carried a few packets across a cut, and the session failed with `peer_unreachable` though a relay was
there. It seems that each such answer ends the search as a false alarm, and doubles the patience. Replays of packets that had arrived anyway ended no session in 42,000
runs with a cut. [SECURITY.md](../SECURITY.md) allows for that denial of service. Chance does not do the same: a direct path that lost
50, 70, 90, 97, 99 or 100% of its packets ended no session in 38,000 runs.

## A sixth look

A fifth reviewer took the short paths, roll calls, the plug-in's names, and the newest fixes.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| A long partition, and a destroyed group | Two ranks of three failed in a barrier and destroyed the group, which ended the repeating of its notices. The third came to the barrier after the healing, and waited for ever. | Notices are repeated while the failed group is remembered, as the last 64 are (but see the seventh look). To repeat all of them for ever would let a dead member fill the send queue. |
| `survive`, and an optimizer's references | A bare parameter, or a model in a list, was replaced by its pickled copy on all ranks but one, even with no fault. The optimizer kept the old one, so those ranks silently never trained it. | They are restored in place. Plain tensors are still replaced, since they may be views of a weight. |
| A rejecting firewall, and the rate limit of ICMP | A minority needs an ICMP error for each absent rank, and only the last two fifths of an attempt counted. With one error a second for a whole machine, its test took over 20 s in 12 of 22 runs, and now and then over its 60 s. | Once a peer has been given up, all of the next attempt counts. Now 2 of 40 runs took over 20 s, and the longest 29 s. |

These held:

- Two senders and a receiver, mostly on the short paths, over every provider: 560,000 messages with cancels, peeks, put-back, fences, truncation, backpressure, forks, and a close
  at a random moment. Order held, no send's outcome was false, and every refusal had its event, with one `closing` at most.
- A hub of 700 to 1,300 simulated peers in 109 runs, where processes, machines and all but one process of a machine were paused or cut off. No outage of 4.9 s failed anything, and every
  lasting one was reported within 8.5 s.
- The plug-in's names, old and new, inserted, repeated and removed in random order while the peer was replaced at its port: 2,400 rounds.
- Sessions that lay idle for 3 s to 2 h, and were then used from either end under loss, short pauses and cuts: 5,300 simulated runs.
- A surviving job whose ranks ran out of memory at random allocations of collectives, through 1,400 epochs.

## A seventh look

A sixth reviewer took what the last had left, the state of `survive`, and the edges of Python's arguments. The first two rows were known.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| `survive`, and a class of the user's that holds a model | It was replaced by a pickled copy, so the rank trained the wrong object. So were named tuples, deques and the keys of dictionaries. | It is refused, before the job is joined and at every transfer. No walk could restore slots, closures and cycles in place. |
| A long partition, and more than 64 failed groups | The others forgot the oldest notices, and so did the late rank if it had yet to make those groups. It then waited for ever. | A notice is repeated until it arrives, at most 64 at once to one member, and a failure that was heard early is kept. That costs some 100 bytes for each such notice or group until the endpoint closes. Dropping any brings the hang back. Since then, more than 1,024 for one member are replaced by one that fails all its groups. Failures that were heard early are still kept without a bound, which could only be had by failing a healthy rank's groups. |
| `survive`, and a parameter that is frozen or has grown | It was replaced by a copy, which the optimizer did not know. | It is restored in place. |
| `survive`, and what is made during training | On a rank that lacked it, a model became its `state_dict`, and an optimizer in a container became one of copied parameters. | Both are refused. |
| `survive`, and an attribute that the furthest rank has deleted | The other ranks kept it, so the states differed. | It is deleted. |
| Python's `all_to_all` and `scatter`, and rows | Three rows of two among two ranks were cut in the middle of a row, with success. | They are refused without counts. |
| Python's atomics, and a wide integer | A compare-and-swap of an `int32` took 2³² + 5 for 5, and swapped. | It is refused. |

One more was mended afterwards. Types that the library does not know were told apart only by their size. So if one rank gave `np.array([1], "M8[s]")` to `all_gather` and another
`np.array([1], "M8[ms]")`, each read the other's bytes in its own unit. A call's signature has no bits to spare, so a hash of the type's name is now mixed into the size.

These held, in about 45 small trials: byte orders, overlapping and strided arrays, unaligned data, NaN, ranks that differ in operation or type, bad roots, counts and colours, checkpoints of
unusual arrays, offsets that wrap around, and misaligned or empty atomics. The C binding's collectives, posting calls and checkpoints were only read.

## An eighth look

A seventh reviewer ran 21 small programs against the C binding, and 38 guesses against torch's calls. All that it mended begins with a caller's bad argument.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| A collective, and a count whose size in bytes wraps around | An `all_reduce` or `all_gather` of -1 elements reported success, and so did one of 2⁶¹ + 1 doubles, which reduced one. | The limit on uneven counts holds for every array. |
| `Job::all_gather_bytes`, and such a size on one rank | That rank failed alone, with `std::length_error`, and its next call was taken for the others' last, with success. | It aborts the group, as it does when memory runs out. |
| C's atomics, and a type that only collectives have | `SENNIT_OPAQUE(8)` was cut to its lowest byte, and the atomic was done on a `float`. | It is refused, and so is such an operation. |
| C's requests, and too many pieces | The refused call left the request's pointer as it was, where every other failure sets it to null. | It is set first. |

These held in C: `wait_any` on collectives; quiet requests; requests that outlive their group, job or epoch; a bad type, operation or list of counts on one rank; an all-gather in place;
a restore and an old subgroup after a recovery; and a save during another. In torch: sizes that do not divide, splits and dtypes that disagree, operations that a type lacks, aliased
outputs, and messages to oneself or in a subgroup. The latest commits were only read.

What it left was mended afterwards:

| what was accepted | the fix, and what it was chosen over |
|---|---|
| A send, region or save of `SIZE_MAX` bytes. The save crashed its own rank. | No range may have 2⁵⁶ bytes. The short path used to compare the pointer with 0, and now compares it with the size, which finds both mistakes. With link-time optimization a send and a receive take 456 and 261 instructions either way, and without it two more each. |
| A peek with an unknown action, and unknown bits in a region's rights | They are refused. |
| torch's `recv` of another dtype or shape | The message's immediate data holds the dtype, and one bit for the size of each kind of row. Bits, unlike a hash, let a flat buffer match any shape. |
| A 2 × 3 input for a 3 × 2 output in torch's collectives | Each rank compares its own input and output. A reduction also mixes its shape into the call's signature, since torch itself would not add tensors of two shapes. |

A `broadcast` still does not compare shapes. A flat buffer for a shaped tensor is right there, which a hash cannot allow, and the signature has no room for the bits.

## A look at the job and its bindings

Another reviewer read all of `src/job`, `sennit run`, the C and Python bindings, and the back end of PyTorch.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| `refresh`, and another thread in `world` | The old world was destroyed under that thread's call, and the rank crashed. So did two threads that refreshed at once. | Old worlds were kept, at some 50 bytes a rank for each refresh that found a restart. Now a call holds a reference, but only in a world that has been refreshed, so no other pays for it. |
| A large exchange, and a second group | 50,000 unmatched messages filled the send queue. Their receiver first waited in another group, for a message that could not be posted. With `SENNIT_RECEIVE_QUEUE=8`, joining and plain collectives hung too. | A job's own endpoints have the deepest queues. They only queued what was refused, so the limit saved nothing. |
| The address table, and a dead rank 0 | If it died while it waited for the others, they got no table until their join timed out. | The server goes round it, as any rank goes round a dead child. |
| torch's `recv`, and its timeout | A message that had begun to arrive went on landing in the tensor after the error. Its send succeeded, and nobody received it. | Such a receive goes on to its end, which P4 bounds. |
| torch's drawn key, and a `file://` store | The file is a log, so the erased key stayed in it for the life of the job, for any user to read. | The file gets mode 0600 first. |
| `survive`, and `eval()` or frozen layers | A `state_dict` has neither. A rank that failed while validating went on in that mode, and the others did not. | They are taken from the furthest rank. |
| `recover`, and lack of memory | It threw half-way into the epoch, and the next call reported that nobody was lost. | The report is made first, and what can throw afterwards can be repeated. |
| A collective, and a completion that its queue had no memory for | The call waited for ever. | The endpoint is closed, and every call ends without its completions. |
| A C call, and no memory for its error's text | The exception ended the process. | The code's own explanation stands in. |

These held:

- Eight of ten ranks that restarted three times each at random moments, and sent before the others had refreshed.
- Blocking threads, tasks with short timeouts and reductions in Python, all on one job, over both providers.
- Three Python ranks whose signal handlers raised at random moments of collectives, messages and checkpoints, through 2,700 recoveries.
- Exchanges of 50,000 to 100,000 messages in a cycle and one way, within a machine and between addresses.
- On reading alone: the collectives' algorithms, the agreement, the checkpoint's votes and repairs, and the launcher's signals.

Two things were seen in the source, and not tried. A rank that dies in the moment between taking the address table and passing it on leaves its
subtree to ask the server when their join times out. And if memory runs out on the monitor's or the bootstrap server's thread, the process ends, as in a crash.

## A look below the job

Another reviewer read everything below the job but paths, congestion control and the rate contract. All that it found lies where the simulator does not reach.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| libfabric's waits, and a thread that polls without taking | `fi_cq_read` of no entries moves them into the plug-in. The queue's descriptor then fell silent, so a thread that slept on it hung. So could one in `fi_cq_sread`, if a second reader took the wake-up and one entry. | The descriptor is an epoll set that also covers what is held, and a reader that leaves entries passes the wake-up on. Not holding on an empty read would have left failures and `fi_close` to do the same. |
| A user's provider that keeps the buffers, and `abort` | Without `needs_registration`, the bytes of unfinished bursts were freed while the provider still ran, which crashed it. | Such a provider is destroyed first. Waiting for the bursts would make `abort` slow. |
| The progress thread, and calls that make no progress | A caller that held the lock at every look passed for preempted, for ever. Dropping 32,000 pending receives left peers unanswered for 4.9 s, and a loop of `inspect` or `route` got the process taken for dead (P4). | The thread defers for 250 ms at most. The longest wait of a peer was then 0.6 s. |
| A sparse region, and a long write | All of its pages were faulted in at once, under the lock, at a third of a second for each GiB. With a peer timeout of 1 s, a write of 6 GiB failed with `peer_unreachable`. | It is probed 16 MiB at a time. So a long access may now meet a hole after some of it has happened. |
| An introduction, and a neighbour in an earlier epoch | The neighbour could not be seen in shared memory yet, so the message left over the network. Once it had caught up it refused that session, and the send failed with `peer_restarted`. | An endpoint with shared memory makes no introduction on its own machine. |

These held:

- Two to five threads on 4 or 24 endpoints of two domains, with sends, injects, peeks, claims, coroutines, reads, writes, atomics, regions closed in mid-access, `restarted`,
  and endpoints aborted, closed and replaced. That ran over every provider, with loss, encryption, small budgets, two adapters and traces: about 80 runs of 3 s under the
  address sanitizer, and 48 under the thread sanitizer.
- The same while descriptors ran out and the process forked, and with floating-point traps on, as Fortran programs have them.
- Four endpoints with mixed providers through 3,600 rounds of new epochs, late enabling, or restarts on the same port, each with an all-to-all.

Left as it is: the emulated adapter registers a region under the domain's lock, at 13 ms for each GiB.

## A second look below the job

The next reviewer read paths, congestion control, the rate contract and the codecs, and tried what the last had only seen in the source.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| A peek's claim, and a new epoch | Each endpoint counted its claims from 1. An old claim then received or discarded, with success, a message that was claimed in the new epoch. | The endpoints of a process share the count, so the old one is refused. |
| A failed exchange, and `cancel` | Each cancel looked through all pending receives. With 100,000 of them a rank reported a crash after 45 s (P4). | After 32 long walks they are listed by context, and that took 0.1 s. An index that every post kept up would have cost the short path. |
| The domain's lock, and a busy thread without the bias | It had the mutex back before the progress thread could wake. A loop of `inspect` over 300,000 receives left peers unanswered for up to 6 s, and with a timeout of 2 s the process was taken for dead (P4). | A thread that has overtaken another for 10 ms steps aside. The longest wait was then 0.24 s. A strictly fair lock would sleep at every contended turn. |
| Shrunk packets, and a partition | A session kept its working state for the 30 s that its packets stay small, and so could not become dormant. Its first send failed with `session_reset`, seconds after the healing. | The state goes back when the session would become dormant. A narrow path is then found again, in 0.3 s, after each pause of over 4 s. |

These held:

- Eight runs of `sennit chaos`, with 278 faults in seven of them and idle sessions in the other. They mixed broken paths with kills, pauses and storms, over two adapters, with encryption,
  on a shallow network and in a surviving job.
- On reading alone: the search, validation, relays and stripes; the grant scheduler and the window; the rate contract and roll calls; hellos, envelopes and exit notices, with
  the room that each leaves in a packet; and requests, counters, regions and peer numbers across an epoch, a close or a fork.

A ninth run failed. `--seed 911007` with `--bystanders 1100` cut one direction between two hosts for 13 s, and their sessions ended though a third host was there.
Each bystander is a machine that never answers, and the pool of 64 relays held none but those. The same cut fails nothing without them. [Spare relays](paths.md#spares-for-a-pool-that-is-absent) have mended it.

Of two later runs, one held, and `--seed 911011` over two adapters reported `P5-fresh` twice. The records show that the checker was wrong there. A peer was restarted while two senders had their first
adapters unplugged, so [no session could open](../docs/paths.md#limits), and neither heard of that incarnation. Each posted a message just after its attempt had failed, and the incarnation after that one got it.
The checker took a session to be open 3 s after a restart, even during an `unplug`. It now passes over an incarnation that the sender never had 3 s to meet for that reason, unless either
received something from the other, and judges by the incarnation before. Counting `unplug` as a trouble would have been shorter, but would have excused real failures.

## A second look at the job

Another reviewer read the newest changes to the job and its bindings, and then membership and the checkpoint's driver.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| Closing at exit, and open regions or receives | The endpoint served them for up to 10 s after `main` had returned. A peer's read of memory that was gone succeeded, and so did a send into it. | `Endpoint::disown_buffers` ends them first. Treating every such exit as a crash would have given up on most C programs. |
| A nonblocking call over the network, and a group that outlives its job or epoch | The next blocking call polled the old queue, to send what the first had held back, and crashed. | Once the collectives have closed, only the thread that closes them reads the queue. |
| A job's destruction, and two threads with operations of their own | A request that was queued behind the other thread's operation waited on the old queue, and crashed. | The same. `close` cannot wait for an operation, which may be its caller. |
| `survive`, and a frozen TorchScript model or a lazy layer | Carrying their modes raised an exception. | Both are taken again. |

These held:

- Six ranks on three machines that lost 1 to 3% of packets, with blocking and nonblocking reductions, through 56 recoveries from kills of ranks and launchers, cuts and pauses.
  Some ran under the address sanitizer, and some under the thread sanitizer. So did 24 restarts with `refresh`, after a kill or an `exit` from another thread.
- 120 jobs on three machines that ended by `exit` or `_exit` right after their last call, at 20% loss.
- torch's usual shapes: stacked, concatenated, uneven, scalar and empty.
- The library's memory at 128 ranks, which the newest changes raised by less than 1%.
- On reading alone: the collapsed notices, the watch on the bootstrap server, and the table's way round a dead rank.

Endpoints that a program has opened itself still run while its job closes at exit, and a reply that had left a region by then may be sent again.

## A third look below the job

Another reviewer read the newest changes to the lock, the progress thread, `cancel`, claims, dormancy, the rate contract and the relays. It also read shared memory, the emulated adapter
and most of the libfabric plug-in. It found no defect, and changed nothing. These held:

- Nights of 100 ranks on four cores, one for each machine of 25, at 1% loss. They went on through cuts between two machines, and recovered from kills and from a machine that was cut off.
- The same ranks all on one core, where three nights took 6.7 to 6.9 s, against 6.9 to 7.5 s before those changes. On four cores, four nights took 4.2 to 5.0 s against 3.7 to 4.9 s. Other work shared the cores.
- A process whose one to three threads looped on `inspect`, `route` or `cancel`, on one core with 24 busy peers. No read of its memory failed, and the slowest took 0.58 s.
- Open MPI programs with threads, matched probes, thousands of cancelled receives and one-sided calls, through pauses, cuts and 20% loss, half of them under the address sanitizer. A kill, and a pause or
  cut beyond the deadline, ended the job with an error and left no rank behind.
- Four runs of `sennit chaos` with 136 faults: two through the plug-in, two with 1,100 bystanders and broken paths, and three of the four under the address sanitizer.
- 36 runs of the first look's threaded program, each on one core and under the address sanitizer.

With GCC 12, the leak checker itself crashes in the two tests of the plug-in whose process exits with an endpoint open. They pass with `ASAN_OPTIONS=intercept_tls_get_addr=0`.
The table that `cancel` makes of many receives is kept until the next one replaces it, or the endpoint goes.

## A third look at the job

The next reviewer read the closing at exit, `refresh`, the failure notices and the collectives' main algorithms.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| Closing at exit, and a job kept by another library's static object | If that library was finalized after Sennit, the job had already closed. Its last barrier failed, and destroying a pending receive waited for ever, since its cancellation is not reported. | Sennit's finalizer only registers a handler, which follows all finalizers. A finalizer's priority would order it only within its own library. |
| `refresh`, and many restarts | Every old world was kept. At 24 ranks the heap grew by 850 KB from restart 50 to restart 300. | A world goes with its last caller, and the growth was 170 KB. The failure notices still keep the members of the last 64. |

These held:

- 4,350 random collectives in subgroups of up to 271 ranks on uneven machines, with shuffled members, uneven and empty blocks, calls in place, and operations that do not commute on elements of up to 280 KB.
- Eighteen ways to end beside Open MPI 4.1, which was started before or after the job or not at all, and finalized early, late or by an exit handler.
- A real rank that was stopped while 3,000 of its groups failed, so that its notices overflowed. All its calls failed, and the other ranks' own group went on.
- Threads in `refresh`, nonblocking reductions, subgroups, regions and receives, through 180 restarts by a kill or an `exit`, under the address and thread sanitizers.
- An encrypted job that closed at exit after the program itself had started OpenSSL, which then cleans up first.

One run of `c_exiting all_reduce 8 3 after_child` under GCC 12's thread sanitizer printed nothing for 20 s on an overloaded machine. The cause was not found, but [the next look](#a-fourth-look-at-the-job) has a likely one.
3,400 more runs with the sanitizer and 2,600 without all ended, and so did 19,000 children that were forked amid collectives.

## A fourth look at the job

The next reviewer read the newest changes to closing at exit and to `refresh`, and what Python and torch do at exit.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| C's last error, and an exit handler | `exit` destroys a thread's objects before any handler runs. If `main` had seen an error, `sennit_last_error` then returned freed memory, and a second failure wrote to it. | The text lies in 2 KB of the thread's own, with no destructor. It now needs no allocation either. |
| Coroutines, and the destructor of a static or thread-local object | The thread's list of their queues had gone in the same way. `resume_coroutines` read freed memory, and resumed nothing. | The list is the value of a POSIX key, which outlasts those destructors. Leaking it would have cost every thread that ends. |
| `refresh`, and a Python signal handler that refreshes | The inner call waited for ever for the outer one's mutex. | A call asks through an endpoint that only it is using, and holds the mutex only to apply the answer. Refusing the inner call would have ended the outer one too. |
| `recover`, and a Python signal handler that calls it amid another call | Amid a `recover`, the outer one then waited for an epoch that had come already. Amid a barrier, by the source, it frees the world under that call. | It is refused, and the handler can call `revoke`. C++ [now refuses it too](#a-look-at-the-launcher). |

These held:

- 27 Python jobs that exited amid collectives, custom operations, `split`, `refresh`, a checkpoint or `recover`, on daemon threads or left pending, and three whose job was never destroyed.
- Six torch jobs at 10% loss that exited without `destroy_process_group`: after DistributedDataParallel, right after a send, or with futures and receives pending.
- Python signal handlers that closed or revoked the job amid a barrier, a reduction, a save, `recover` or `finish`.
- Two threads in `refresh` and a third in the world, through 120 restarts under the thread sanitizer.

GCC 12's thread sanitizer can itself hang a forked child. In a program without Sennit, whose threads only allocate and lock mutexes of their own, 3 of 2,999 children hung.
The two that were examined slept on a futex. Without the sanitizer, none of 13,817 did. That fits the one hang above, but does not prove its cause.

## A fourth look below the job

Another reviewer read the newest changes to the core, and the plug-in's queues, endpoints and posting calls. It found no defect, and changed nothing. These held:

- 16,000 runs of `sennit sim faults`: 4,000 each from the seeds 815000001, 1815000001, 1000815000001 and 2000815000001.
- On reading alone: spare relays and the hurried search; deadlines across a new session, dormancy and late resets; the lock's stepping aside; `cancel`'s table; long accesses to sparse regions;
  and the order in which an endpoint lets go of its provider.

Two things were seen in the source, and not tried. `disown_buffers` aborts for any unfinished operation but an inject, even a send with `copy`, which uses no buffer of the program's. And the plug-in
does not call it, so an endpoint that is left open there still serves its regions while it lingers at exit.

A third was mended on reading alone, and has no test, since it needs three threads to meet within a few instructions. A reader in `fi_cq_sread` could use up the
wake-up for entries that a second thread held back, and return with others, while a third fell asleep. It now passes the wake-up on.

## A look at the launcher

The next reviewer read the newest changes to the job, `sennit run` and `sennit mpirun`, the C bindings, and most of the back end for PyTorch.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| `sennit run`, and an argument in square brackets | CLI11 took it for a list. The program got `[1,2]` as `1` and `2`, and `[]` not at all. | The words after `--` are taken from the command line itself. CLI11 has no setting that keeps a list of words and leaves brackets alone. |
| A rank's failure, and a standard error that is full, closed or without a reader | The launcher died of its own message, and all its ranks with it. If the input was closed too, the message went to the guard, which killed them. | The message may fail, `SIGPIPE` is blocked, and the guard acts only at the pipe's end. Ignoring the signal would have passed to the ranks. |
| `--restart` with `--keep-going` | Once one rank was lost for good, no other rank of its machine was restarted. | They are, since the job goes on. |
| `recover`, and the `on_wait` of a barrier in C++ | The barrier returned into a world that had been destroyed, and threw a bare "Invalid argument". | It is refused, as in Python. |

Jobs whose ranks had closed their standard streams before joining, and went on writing to them, ran correctly: the descriptors of `sennit stat` take those numbers.
Left as it is, and not tried: set-up that runs out of memory in an exit handler may copy an `Error` that has been destroyed.

## A second look at the launcher

The next reviewer read those changes, `sennit run`, `sennit mpirun`, and most of joining a job.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| `--restart` with `--keep-going`, and a program that has been removed or is no longer executable | The launcher died of the failed start, and the healthy ranks with it. | That rank has failed for good, and the usual policy follows. Trying again at once would only use up its restarts. |
| `sennit run` without `--`, and the program's arguments | Brackets were still taken apart, and the launcher silently took `--pin` or `--restart 3` for itself. | Everything from the program's name on is the command, as with `env`. Demanding the `--` would have broken lines that work. |
| `sennit mpirun`, and a program's argument such as `osc` | It was taken for the user's own setting of that parameter, so the flag was left out. | A name counts only after `--mca` or `--gmca`. |

400 random lists of awkward words reached the program unchanged through `sennit run`, with or without `--`. They also reached a stand-in for Open MPI unchanged through `sennit mpirun`.
Left as it is: `sennit mpirun -- program`, with no count of ranks before the `--`, is refused with a message.

## A fifth look at the job

The next reviewer read the collectives' driver and notices, the checkpoint, the agreement, and the Python and torch packages. Both finds begin with a caller's bad argument.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| A reduction in Python, and `np.matmul` | The operation gets flat pieces, so it returned their dot product. NumPy repeated that number over the result, with success. | A result must have as many elements as its operands. Passing whole arrays would rule out reducing them in pieces. |
| Python's `save`, and a name with a lone surrogate or a view of objects | That rank failed alone, and its next save joined the others' last. The version then held two different steps. | Both are found first, and every rank refuses the call. |

These held:

- Three ranks under `survive`, with DistributedDataParallel, a subgroup, futures and receives from any rank, while threads revoked the epoch at random moments. After some 800 recoveries
  over each provider, the weights were those of a run without faults.
- A C program whose own operation called `exit`, in a blocking and in a nonblocking reduction.

## A look at the other tools

The next reviewer read those changes, the monitor, `sennit bench`, `sennit info`, `sennit stat`, the night with its plans and checks, and the dissector. It found no wrong answer, hang or way in.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| `sennit bench incast --tcp --first-contact`, and a size of 0 | The receiver waited for nothing, so the next row met that row's closed connections and failed. | The size is refused. TCP has no empty messages, so the row would have timed nothing. |

These held:

- 120 short nights of all four patterns, on 1 to 9 ranks, with steps of 1 to 250,001 bytes. Half had `--flip-bit`, which was noticed wherever a rank received anything.
- 32 surviving nights in which the first or last rank was killed, some in the first step or as the warm-up ended. A flipped bit still failed the run.
- Every benchmark with odd sizes, and windows of 1 and 8,192.
- The dissector, on 2,382 frames of a recovery, floods and a checkpoint under loss. A damaged copy raised no error in it either, though most of that stopped at the checksum.

Left as it is: `sennit info --json` fails with a message if a setting, such as a path, is not UTF-8.

## A look at the algorithms, and at Python's flush

The next reviewer read the collectives' algorithms, membership's overlay and contacts, and C's posting calls, and found nothing in them.
Python's `flush` waits in slices of 100 ms, so that it sees signals. Both of these finds lie between two slices.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| `flush`, and a signal's handler that calls `recover` | The next slice flushed the new epoch's endpoint, and reported success for a message that was lost. | That `recover` is refused amid any call, and not only amid those that wait by `on_wait`. Comparing epochs would have mended `flush` alone. |
| Threads that flush at once, and a peer's death | A thread that was waiting for the GIL missed the failure, which the others had taken, and reported success. Beside a busy thread, 4 of 20 trials showed it. | Slices take turns, and a failure is kept for the flushes under way. Without turns, a slice could succeed before another had recorded the failure. |

A reduction's own operation that threw `Error(timed_out)` gave that status to every member's request, where it means that the call goes on. So a Python rank
of the same job waited for ever. That code, and `ok`, now become `canceled`. The thrower's blocking call still gets its own exception.

These held: random collectives in random subgroups of jobs of 5 to 75 ranks on uneven machines, some at 2% loss. They had uneven and empty blocks, misaligned arrays,
results in place, an operation that does not commute, and up to 80 calls at once. All 670,000 results were right.

## A look at the torch back end and the checkpoint

The next reviewer read those changes, the torch back end, the checkpoint's save, restore and repair, and `exchange`. Both finds come of the slices of Python's `flush`.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| Python's `flush`, and another thread that keeps injecting to a slow receiver | Each slice began a new flush, which waited for the later messages too. With a backlog of over 100 ms none ever ended. | `Endpoint::flush` takes an `on_wait`, so Python makes one call, which took 0.6 s there. Longer slices would have delayed Ctrl-C. |
| Threads that call `flush(0)` at once | One that did not get its turn raised `TimedOut` with nothing pending, in 2 of 150,000 calls. | The same, which leaves no slices to take turns. |

These held:

- Seven of torch's calls on three ranks, with six dtypes, empty and scalar shapes, layouts that differed between the ranks, and outputs that were the inputs.
- Checkpoints of changing sizes under random revocations and kills: 243 recoveries with replacements, and 141 at 1% loss while the job shrank from seven ranks to one.
  No version went back, every byte was right, and each part had exactly one reader.

## A look at what may happen amid Python's blocking calls

The next reviewer read that change and the rest of Python's blocking calls. The change held. These three finds are older than it.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| A `flush` that is waiting, and a revocation | It failed with `canceled`, where all else that is pending fails with `revoked`. So a survivor that recovers on `PeerFailed` did not recover. | It gives the reason for which the endpoint stopped, as the completions do. |
| Two of Python's waiters on one counter, and a failure | The first to look took the failure. The other was between two slices, as `reached` nearly always is, and waited for ever. Reading `errors` took it too. | A wait remembers the count of errors at its start, from `Counter::failures`. An `on_wait` would not have served `reached`. |
| Python's `close`, and a signal's handler that forks | The child returned into the call, and waited for ever for the thread that lingers, which it does not have. | The child gets `Closed`. |

These held: nine blocking calls, each met by a `close` from a handler or from another thread, in jobs that survive and jobs that do not,
and by a handler that forks, exits or refreshes. None crashed. A collective that is met by a `close` may take 19 s to raise `Closed`, since both endpoints linger.

## A look at those three mends

The next reviewer read those changes, C's jobs, groups and checkpoints, and membership's agreement. The three mends held.
Both finds need a signal's handler, or an `on_wait`, that forks amid a blocking call. They harmed only the child.

| what met | what happened | the fix |
|---|---|---|
| A child that returns into `finish`, `recover`, or Python's wait for a request while another thread is reading the queue | It waited for ever for a thread that it does not have. | These waits ask after each slice whether they are in a child, and then fail with `closed`. |
| A child whose handler raises, as `sys.exit` does, amid `close` or a collective | Cleaning up threw `Closed`, which took the place of that exception. | A child has nothing to clean up, so the exception passes. |

These held:

- Six threads in `flush` through each of 12 revocations. All 72 got `PeerFailed`.
- Four threads and three event loops that wait on one counter while another thread keeps reading `errors`, in 25 trials. Each learned of the failure, or of the success.
- A child that returns into `join`, a collective, `split`, a checkpoint's `save` or `restore`, a counter's `wait`, or a lone wait for a request. It gets `Closed`.

## Where the looks stand

Sixteen reviewers came after the eighth look, each fresh, and each began with the mends of the one before.

| area | defects of any class that each in turn reproduced | the last one found |
|---|---|---|
| below the job | 5, 4, 0, 0 | nothing, though one race that it read of was mended |
| the job and its bindings | 9, 4, 3, 4, 4, 2, 3, 2, 3, 2 | no wrong answer, but a hang in a child that a signal's handler has forked |
| the launcher and the tools | 3, 1 | no wrong answer, hang or way in |

So the aim of a reviewer who finds nothing was not met for the bindings. The last finds there needed signal handlers, forks or several threads in one call, and nobody has reviewed the last mend.

**A rank that leaves after a failure can still be blamed for it.** The test of an operation that throws a code failed 11 times in 100, with `peer_closed` in place of `canceled`. Its ranks left the job as soon as their
call had failed, and a slower rank met that before the notice came through the tree. The third look's mend covers only the tree exchange, and not the data. The call fails either way, but names the wrong rank, and that is open.
So **`Groups.ARequestWhoseOperationThrowsSeemsNeitherPendingNorSuccessful` fails about one run in ten** until the library is mended. A version in which the ranks wait for each other passed 100 times of 100, but its
reviewer rejected it, since the documents promise an error that names the rank which threw. A mend must hold the blame of a closed peer back until the tree can have brought a reason. The engine has no clock, so that needs an exchange over the tree.

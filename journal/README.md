# The journal

Why Sennit is as it is. Each page has a problem, the options with their numbers, the choice, and the guesses that were
wrong. Figures are those of the time; [docs/performance.md](../docs/performance.md) has the present ones.

## The measure

- [night.md](night.md): designing a job that runs alike over three libraries and in the simulator.
- [baseline.md](baseline.md): where the night stood before any tuning.
- [first-version-speed.md](first-version-speed.md), [first-version-scale.md](first-version-scale.md): all that the first version measured.
- [second-version-speed.md](second-version-speed.md): the second version against the first, the baselines and its targets, with every run.
- [rivals.md](rivals.md): making Open MPI, UCX and libfabric as fast as they can be.
- [one-host.md](one-host.md): the whole path between two processes of one machine, step by step.
- [short-path-udp.md](short-path-udp.md): header prediction for datagrams, from 11,750 instructions to 6,900, and what that is worth in time.
- [two-hosts.md](two-hosts.md): where a small message's time goes between two.

## Messaging and the fabric

- [the-upper-seam.md](the-upper-seam.md): why a transport is a stream of records, and pulls them.
- [matching.md](matching.md): matching in constant time, and cheaply when it is easy.
- [push-back.md](push-back.md): stopping senders without stopping the message that is wanted.
- [busy-peers.md](busy-peers.md): less working state when thousands of peers are busy at once.
- [routes.md](routes.md): one order of messages for a peer that two transports can reach.
- [progress.md](progress.md): the lock, the polling and the sleeping.
- [waiting.md](waiting.md): why a waiter passes its core round before it sleeps.
- [takeover.md](takeover.md): how the progress thread learns that the application has left.
- [takeover.md](takeover.md): how the helper thread learns that the application has left.
- [collectives.md](collectives.md): one tree for every collective, and a check that ranks agree.

## Reliability

- [rate-contract.md](rate-contract.md): bounded control traffic at any size, liveness by the machine, overloaded hubs, and what a gather waited for.
- [lives.md](lives.md): the handshake, incarnations, and when a deadline starts.
- [recovery.md](recovery.md): a job that goes on after a failure: epochs, agreement over a tree of machines, and the quorum that was wrong twice.
- [lifetimes.md](lifetimes.md): what holds state about a peer, what ends it, and the test of each crossing.
- [first-contact.md](first-contact.md): a request in the first packet, and what stops its replay.
- [restarts.md](restarts.md): being told of a restart, and sessions that lapse while idle.
- [epochs.md](epochs.md): a new epoch on the same sockets, fork, and what the combined seeds found.
- [crashes.md](crashes.md): proving a crash at once, and when a minority may go on.
- [tail-loss.md](tail-loss.md): finding a lost last packet without pestering a busy peer.
- [congestion.md](congestion.md): one budget at the receiver, cut only by loss that looks like a queue.
- [collapse.md](collapse.md): when most packets are lost, whatever is repeated must be paid for by what arrives.
- [incast.md](incast.md): what thousands of simulated senders changed in grants and congestion.
- [packing.md](packing.md): what may wait to share a packet.
- [fewer-sends.md](fewer-sends.md): where a step's time goes, a way to measure 1%, and some thirty ideas of which four paid.
- [coalescing.md](coalescing.md): one rule in place of three predictors of the caller's habits.
- [ack-policy.md](ack-policy.md): from two or three packets for each small message to about 1.3.
- [paths.md](paths.md): not mistaking a slow peer for a broken path, a pool of relays, and the full queue of a device.
- [adapters.md](adapters.md): striping bursts over several adapters.
- [bulk.md](bulk.md): why splicing was removed, and what else bulk tried on a clean network.
- [parity.md](parity.md): one parity packet for each burst, and why it was removed.
- [checksum.md](checksum.md): the CRC's real cost, and copying while summing.

## Providers

- [kernel-udp.md](kernel-udp.md): what each way of using a socket costs.
- [direct-adapter.md](direct-adapter.md): the emulated adapter's descriptors, and when its thread sleeps.
- [shm-sessions.md](shm-sessions.md): meeting a local peer, and leaving nothing behind.
- [shm-rings.md](shm-rings.md): the rings, and which of them to poll.
- [shm-large-payloads.md](shm-large-payloads.md): two copies or cross-memory attach, and why both stay.

## Around the library

- [vocabulary.md](vocabulary.md): the field's words in place of our own, and a table from old names to new.
- [owners.md](owners.md): mechanisms that own their state, in place of one struct that all reached through, and what that cost.
- [one-of-each.md](one-of-each.md): one benchmark driver, one checker of real processes, and what merging them saved.
- [joining.md](joining.md): how 8,000 ranks learn each other's addresses.
- [libfabric.md](libfabric.md): a plug-in too thin to break a promise.
- [requests.md](requests.md): handles that cost the queue nothing, and buffers that are gone.
- [python.md](python.md): one queue under many threads and event loops.
- [observing.md](observing.md): looking into a running process.
- [explaining.md](explaining.md): finding the critical path of a large job, and what it showed on 250 machines.
- [packaging.md](packaging.md): versions that name each other, a wheel without an index, and proof that MPI used the plug-in.

## What testing found

- [real-machines.md](real-machines.md): ranks that share a core, a second network, paths that never open, and 8,000 ranks on 64 machines.
- [gathers.md](gathers.md): why the night of 8,000 had slowed, and a root that drowns in probes.
- [simulator.md](simulator.md): bugs in the library, and mistakes in the checkers.
- [chaos.md](chaos.md): the independent check of the promises, between real processes.
- [second-look.md](second-look.md): more defects where features meet, from two reviews.
- [memory-creep.md](memory-creep.md): what grows in a long soak, site by site.
- [scale.md](scale.md): four faults that only real processes showed.
- [security.md](security.md): a review, attacks and fuzzing.
- [encryption.md](encryption.md): AES-GCM in place of the copy and the checksum.

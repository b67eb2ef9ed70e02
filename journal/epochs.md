# A new epoch on the same sockets, and fork

A recovery closed a rank's ports and bound them again. Two reproductions ended a job that way: a forked worker that had inherited the
sockets, so that the second `bind` failed for as long as it lived, and another user who called `bind` in a loop.

## Keeping the sockets

| option | verdict |
|---|---|
| Bind again with `SO_REUSEPORT` before closing | Covers kernel UDP alone: not the listener in shared memory, and not a user's provider. |
| Reset one endpoint in place | Every mechanism would have to know how to forget, and whatever one missed would cross the recovery. |
| **A new endpoint takes over the old one's sockets** | Chosen. `Sockets` holds the provider and the listener, and nothing about any peer. Everything else ends with the old `Stack`. |

A provider now outlives its transport, so the old epoch first waits until the device has finished its sends. One that does not within the peer
timeout is broken, and is the only thing that is ever opened again.

Endpoints of different epochs refused each other, as if their keys differed. So whichever rank heard of a recovery later saw `peer_refused`, and
a send from a rank that was ahead failed. A hello now names its epoch, and one of another epoch is dropped in silence. In shared
memory the connection is closed, and the client's retries back off.

Processor time for one `recover`, in a loop of 100, on a busy machine, three runs each. The first column had link-time optimisation and the second had not.

| | at 029b97a | with kept sockets |
|---|---|---|
| one rank, `shm,udp` | 1.9 to 2.2 ms | 1.3 to 1.8 ms |
| one rank, `shm,direct` | 2.5 to 3.1 ms | 1.3 to 1.9 ms |
| each of eight ranks, with their agreement and barrier | 9.7 ms (one run) | 6.7 to 8.1 ms |

Numbering 8,000 peers adds 0.7 ms. So 125 ranks on one core should need about a second in all; that is a sum, and was not run.

## Fork

Only Python guarded against it, and only against destructors. A child still held every port and name, so a dead parent looked paused, and its
replacement could not bind. A C++ child that ran its destructors hung on threads that it did not have.

| option | verdict |
|---|---|
| Take every lock before `fork`, and repair the objects in the child | A fork would wait for the library, and the lists of waiters would still point into dead threads' stacks. |
| Close every `FileDescriptor` in a child | The tools use the class for pipes that their children need. |
| Compare `getpid` | A system call in every post. |
| **Close sockets in the child, never destroy, refuse at the lock** | Chosen. It costs one comparison with a counter of forks when the domain's lock is taken. |

Opening a socket and marking it are one step under a lock that `fork` takes, because a child made between the two would hold whatever
the socket was bound to next. The first version missed that for descriptors that arrive in a handshake, and for the instant between `mmap` and
`MADV_DONTFORK`. A child's exit also finalised its parent's PMIx connection, which it no longer does.

## What the combined seeds found

`sennit sim survival --seed 1000000000` runs recovery and collectives among hubs, detours and adapters.

- **A job's own endpoints had no detours.** Writing the plan raised the question of what their address vectors hold: only the few peers that they
  talk to, so they knew no relay and no relay knew them. In netlab, a cut between two of six machines failed an all-reduce. Inserting every rank would
  have lengthened the gaps of their rate contract, so they got a list of relays without numbers, `AddressVector::set_relays`.
- **One broken flow hid an exit.** In 40 of 4,000 seeds a minority waited for ever, because a witness had only one flow to the asker, and the asker only
  one back. Both now vary their flows. The same seeds failed again when path trials became bare envelopes of 61 bytes, since a witness answers nothing
  smaller than its notice of 63. The notice's signature lost two of its 16 bytes.
- **A storm of queries.** In 5 of 5,000 seeds an exit query went in its path's envelope. The witness echoed the envelope's id, which drew another query,
  without end. Queries now go bare.
- **The checker asked too much after a power cut.** In 5 of those 40 no witness was left, and ICMP took a broken flow. That
  looks exactly like a partition, so the plan now mends its flows a minute after such a machine is back, and demands an answer then.
- **Overload, in seed 1000008133.** Twenty ranks exchange up to a megabyte each in packets of 512 bytes, through tunnels that take 200 µs for one. The queues
  overflow, live peers are given up, and every new epoch goes the same way. [collapse.md](collapse.md) has the cure. Of the 8,000 seeds from 1000020000, three failed, all with
  such tunnels and with half or more of their packets dropped at full queues: 1000023499, 1000026985 and 1000027305.

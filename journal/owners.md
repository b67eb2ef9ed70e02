# Owners: each mechanism is handed only what it needs

## The problem

Reliability had a `SharedState` with twenty public members, which its mechanisms reached through 390 times. No header said
what its class could touch, and none of those classes could be made without a provider, a client and all the others.
`NetworkEstimates` also carried the random generator, the statistics and the simulator's fixed policy, because it was the one
object that reached every timer. `ActiveSession` had eighteen loose flags, counters and times, written from a dozen files. Messaging
and paths each had a smaller `SharedState`, reached through 160 and 127 times.

## The options

Only the third was built.

1. **Keep the struct, and make its members private behind accessors.** It is a renaming, since everything still reaches everything.
2. **Give each class a struct of the references that it needs.** That saves writing constructors, but it keeps the habit of reaching through.
3. **Pass references to constructors, and first cut out the mechanisms that had no class.** Without the second half the constructors
   would each take most of the twenty.

## The choice

These were cut out of the code that sends, receives and runs timers:

| new owner | what it took over |
|---|---|
| `PacketProtection` | the cipher, packet numbers and replay floors, from six files |
| `ProofOfLife`, `RollCall` | when a session is in doubt, and what an ACK proves |
| `SentRecords` | the pool of records, its caps, and their return through `DeviceBuffers` |
| `HelloSender`, `Teardown`, `SessionStarter`, `Demultiplexer` | parts of `Handshake`, `ActiveSessions` and the transport itself |
| `PathMtu`, `Confirmation`, `FinCount`, `PaddedExchange`, `Prediction`, `AckHold` | the loose fields of `ActiveSession` |
| `paths::EnvelopeSender`, `messaging::Completions` | the methods of the other two `SharedState`s |

Aborting moved to `Sessions`, which owns the reason, so most classes no longer need the pool of active sessions. The fixed policy is
given to `SendState` when that is made. `NetworkEstimates` has private members, and sees the statistics only as a `PacketClock`.

## The numbers

The simulator's trace hash over `sennit sim faults --runs 20000` is the same on both sides of each change:

| change | before | after | hash |
|---|---|---|---|
| the move into ten folders | c958eeb | 04e2616 | f6e5ca959d16edbb |
| reliability (de19d37), and the comments | 04e2616 | bd8a2c4 | f6e5ca959d16edbb |
| assertions, paths, messaging, dead code | b7b9f1f | 27bd04b | de088304e9353b6c |

All 18 planted bugs are still caught. Instructions for one send and its receive, from `bench/run instructions` with LTO:

| | reliability: before | after | the rest: before | after |
|---|---|---|---|---|
| `udp` | 5,741 | 5,710 | 5,721 | 5,710 |
| `shm` | 2,380 | 2,380 | 2,385 | 2,375 |
| `mpi-udp` | 6,560 | 6,549 | 6,544 | 6,539 |
| `mpi-shm` | | | 3,764 | 3,762 |

Other changes lie between the two pairs of columns. A count varies by a few instructions from run to run.

It has costs. `src/reliable` grew from 6,018 lines to about 6,900, mostly constructors and headers. An `ActiveSession` grew from
1,080 bytes to 1,144, for pointers and padding. And the steps of the protocol still need much: `PacketInput` takes fifteen
collaborators and `Handshake` thirteen. The lists now show that, but it is true.

## Assertions

There were 27, and there are 118. The simulator checks them on every seed, and the shipped library optimises them away. Four of the
new ones failed at first:

- `BufferPool::take` was asked for 0 bytes. A ping has no pieces, yet took a block for their list, and that was never given back. So
  each `AddressVector::restarted` of a peer with a session leaked a block until the endpoint closed. That is fixed.
- A compacted `PeerState` went back to its slab already marked as free. That was harmless.
- A session was expected to open with our next nonce. But ending the session that it replaces has moved that on. The assertion was wrong.
- The leader of an agreement was expected to hold the highest ballot after opening one. A fuzzer broke that with a forged report.
  The assertion was about what a peer had sent, which none may be, and is gone.

## Comments and dead code

Of 2,700 documentation comments in `src` and `include`, 1,700 were rewritten. Most had leaned on the line above ("The same, but..."),
on a pronoun, or on a unit alone ("In steps."). One described a function that had been removed.

cppcheck and a count of every identifier's uses found five functions that nothing called.

## Wrong guesses

- That separate references would cost nothing anywhere. In reliability they save a load, since the statistics and the client were behind two
  pointers, and keeping the peer's address in the `ActiveSession` saves a look-up. In messaging they added 2 to 7 instructions. Not counting
  peeks and signaled requests unless there is one paid that back.
- That moving the rare cases of `Completions::report` and `BufferPool::release` out of line would pay it back. That added 6 more.

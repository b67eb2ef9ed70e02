# Shared memory: meeting a peer

**The problem.** Prove that a peer is local and holds the key, give it memory, notice its death, and leave nothing after
SIGKILL; with 1,000 local peers under an open-file limit of 1,024. These options were weighed on paper, not built.

| option | why not |
|---|---|
| Named files in `/dev/shm` | They outlive SIGKILL, are capped at 64 MB in containers, and raise SIGBUS when full. |
| A socket kept open for each peer | Death shows at once, but 999 descriptors do not fit. |
| A handshake by datagrams, without state | A datagram goes to a *name*. If the proved peer dies and a stranger takes its name, the next message hands the stranger our memory. A datagram socket's queue also holds only 10. |
| An `eventfd` or futex as the doorbell | The first is a descriptor for each peer; the second cannot be slept on together with a UDP socket. |

**Chosen:** a sequenced-packet connection for the four greetings, closed afterwards; sealed `memfd`s; and a datagram
socket as the doorbell, named after the incarnation. That name doubles as the death notice: a probe that gets
`ECONNREFUSED` proves that this life is over. So a kill is noticed at the first probe, within 1.4 s, with no descriptor.

Three things that were not obvious:

- A ring that a paused peer has not heard is charged to the *sender's* socket buffer. Enough paused peers would leave it
  unable to wake healthy ones. On `EAGAIN` the ringer takes a fresh socket.
- Anyone can bind an abstract name. If the router trusted the listener's name, another user could make every remote peer
  look local, and so unreachable. It asks for a second name, which is a signature of the address.
- With crossed calls, the loser's offer may already lie in the winner's queue, and would replace the good session. The
  loser hangs up before it accepts, and an offer counts only if its acceptance can still be sent.
  `SimultaneousConnectsOpenOneSessionWhateverTheInterleaving` steps both sides in 200 random orders.

**What root does not see.** 1,000 ranks ran as root and failed as an ordinary user under `ulimit -n 1024`, with
`peer_unreachable` and three times as much system time as user time. The kernel counts all the descriptors that a user has
*under way in sockets* against that limit. A greeting that met `ETOOMANYREFS` hung up, and the whole handshake began again
within 4 ms, in every process at once. Now it keeps its line and tries again with a gap that doubles up to 128 ms. The
same job (`sennit run -n 1000 -- sennit night --steps 3`, on 12 cores) then opened all its sessions within a first step of 3 s.

**A paused reader.** The first guess was that every reader re-checks the sender's generation after each copy, and stages
remote writes until then. That would put 4 KB messages on the slow, piecewise path, and cost writes a third copy. Instead
the sender never reuses a block that a living reader has not passed, even after the session has ended. The check remains
only for cross-memory attach, where the buffer is the application's.

## A bug that needed 25 days of uptime

Found by reading. `Liveness` keeps each peer's last proof of life in 32 bits of milliseconds. Before its first probe, a session
reported a proof from time 0. On a machine that had been up for 25 to 50 days (or 75 to 99, and so on) that lay in the future, the
next check was put off for weeks, and a local peer that then stopped was never given up. No test machine had been up for a day, the
simulator has no shared memory, and `sennit chaos` only ever set clocks back. Under `unshare --time --monotonic=2592000`,
`sennit chaos --hosts 2 --per-host 2 --rate 3000 --script 0:pause:4:13 3:cut:22:4` showed 48 violations of P4. `Liveness` now
ignores a proof that is over a week old, and the same run is clean, as are runs across 2^31 ms, 2^32 ms and the wrap of the stamps.

## Descriptors that block whoever closes them

Another user froze a process for as long as it liked, by passing a TCP socket with `SO_LINGER` and unsent data to the listener or the
doorbell. The thread that drops the last reference runs the release. Reading the message without room for descriptors drops
it too, and so does closing a socket in whose queue or backlog it waits. The same was open in three more places: a call
to a squatter, the router's trial connection, and the marker between its `bind` and its `shutdown`.

| option | verdict |
|---|---|
| `SO_PASSRIGHTS` off | Complete, but only from Linux 6.16, and it must be on for the offer, after a hello that a squatter can have recorded. Used, and not relied on. |
| A socket filter | The message is dropped in the sender's thread, on any kernel. Chosen for the doorbell, with a token derived from the key and the incarnation. A listener's connections do not inherit it. |
| Turning `SO_LINGER` off before closing | The trap can be nested in other sockets, and FUSE blocks in other ways. |
| Closing in an exiting thread, where the kernel does not linger | It needs a private descriptor table, and copying ours holds every port for a moment. |
| Peek, check, and close whatever has unread messages on another thread | Chosen for connections. At most 32 such threads; beyond that no connection is accepted, so descriptors stay bounded. |

## Dead peers that nothing waits for

Only a peer that something waited for was probed, so each killed client left three mappings in its server. Probing every peer would
wake idle processes, and would end the session of one that is only paused. A `connect` to its doorbell's name does neither, so all
sessions are swept that way every 4 s, 64 at a time.

## User namespaces

Inside a user namespace every unmapped user is 65534, so the check against relayed greetings refused two containers of different
users, and blamed the key. The router now knows beforehand: the marker's name says whether its endpoint is in a user
namespace, and if either side is, shared memory is chosen only when the listener's user is our own. Naming the marker after the
namespace would have been simpler, but would put one user's rootless containers, a common way to run ranks, on the network.

# Proving a crash, and when a minority may go on

A rank that had crashed was "dead, paused or cut off" after 9 s, though its machine could have said at once that it was gone. The first
remedy, at 029b97a, believed an ICMP "port unreachable" that quoted the session's id. It failed in three ways:

- A firewall that rejects packets sends the very same message. A rejection of 3 s failed operations, and a longer one let both halves of a job go on.
- Linux sends one machine six such messages and then one a second, so a real crash often took the whole timeout. Under encryption it always did.
- "The port is closed" does not say what the process did before it closed. A machine that was suspended woke, found the others gone, and finished the
  job a second time.

## Who speaks for the dead

| | verdict |
|---|---|
| The kernel, closing a TCP connection | A descriptor and a connection for each peer: what this library exists to avoid. |
| The kernel, by ICMP | Only a hint, as above. |
| A child forked to wait for its parent | A daemon by another name, which batch systems kill with the rest. |
| A witness with an address of its own, which peers ask | That address must reach every peer, also those never met, and changes when the witness dies. |
| A witness that holds a copy of each socket | The port stays bound, so a paused witness keeps a replacement from its address. |
| **A witness that binds the dead port on the wildcard address** | Chosen. |

Only the last was built. The kernel prefers a socket that is bound to a packet's exact destination. So the witness needs no process ids, lifelines or
hand-over, its evidence is the kernel's own, and a replacement binds over it with `SO_REUSEPORT` while it sleeps. Peers need no new
address and send no new packet: whatever they send to the dead draws the proof. [protocol.md](../docs/internals/protocol.md#crashes) has the details.

Without a launcher, the processes take turns in sweeping, at five wake-ups a second each. Electing one of them would need no polling, but its
pause would silence the machine.

Answering alone makes the report wait for a keepalive, over half a second. So the witness also tells the 64 latest peers unasked, twice. That covers
a rank's halo and all who watch its monitor. Telling every peer would cost a dead machine of 8 ranks 64,000 packets in a job of 8,000.

## Results

Four netlab hosts on the `lossy` profile run 32 ranks under `sennit run`. All 8 ranks of one host are killed while each of the other 24 waits in a
receive that names one of them. These are the seconds until that fails, in three alternating runs.

| | 029b97a, median | 029b97a, last | now, median | now, last |
|---|---|---|---|---|
| plain | 0.27 to 0.30 | 6.2 to 7.3 | 0.003 to 0.006 | 0.007 to 0.012 |
| encrypted | 8.2 | 8.2 to 8.4 | 0.003 to 0.004 | 0.006 to 0.011 |

In three of six further runs, on busy cores, the last took 0.21 to 0.22 s, which is one period of the witness.

The price is paid where a process is alone on its machine without `sennit run`. Its crash now takes the timeout, where ICMP had taken about a
second. Ending such a session after 5 s of bounces would save at most 3 s, and was left out so that ICMP ends nothing at all.

## Minorities

A plain majority would leave a job of two stuck after one kill. The first guess left ranks that have exited out of the count. The second allowed that
only to a rank that had noticed no pause of its own and no silence, and a suspended machine notices neither.

What must be excluded is that the others *acted* on a decision. So each process leaves its latest view with its machine before it acts on it,
and the notice carries those last words. If none of the dead has left the present view, the living may decide it afresh. If one has entered the very view that the
living have accepted, as when a leader exits right after `finish`, they may complete it. The rule needs no clock and nothing from the agreement but
its ballots. The mutation `woken_rank_goes_on_alone` ignores the last words, and the simulator catches it.

Last words can be lost, with a machine that reboots or a port that gets a new owner ([now seldom](bugs/taken_port_hides_exit.md)). A minority then gives up, which is always safe. Bounces
that outlast the timeout have the same effect, so that a rank which wakes after its job has left the machines does not wait for ever.

## The traps

- With `IP_RECVERR`, an ICMP error makes the socket's next call fail, whoever it is for. A failed send is therefore repeated
  once, and any failure tells the reader to look at the error queue. A healthy socket makes no further system call.
- A witness must read the table *before* it binds. Otherwise a packet that it reads late, after a pause, would prove the death of a live replacement.
- That the bind succeeds proves nothing, since an endpoint sets `SO_REUSEPORT` for a moment when it opens its second socket. The witness sends
  itself a packet, and speaks only once one has arrived.
- Linux judges a bind with `SO_REUSEPORT` by the first socket that it finds on the port, and for IPv6 that can be the witness's. So an endpoint that
  came in over a witness keeps an abstract socket as a lock.
- A hello's nonce is on the wire before its attempt begins, so a notice that echoes it could be obtained early and replayed. The challenge is not.
- A provider from outside need not hold a kernel port, so its endpoints are not entered in the table.

## What it does not do

A witness uses at most a quarter of its descriptors, and beyond that lets the oldest ports go, first those without last words. Only an endpoint's first adapter is witnessed.
Under `sennit run` the ranks leave the work to the launcher, so its pause delays the proof.

## A minority behind a firewall waited for its luck

A minority learns that it is written off when its packets bounce after a silence longer than a harmless outage. But Linux returns about one packet a second, and the search
for a path takes most of those. The silence was also counted afresh in each attempt, so only the last two fifths of one could count. The test of this took 13 to 57 s, and
ran out of time twice in eight runs.

| | result |
|---|---|
| Read bounces on every flow | No cure, and not kept. A path trial bears no session id, so its bounce cannot be told from a forged one. |
| **Count any bounce in an attempt that follows a timeout** | Chosen. A first form of it passed 56 runs of 56, in 13 to 32 s. |

Captures show where the remaining tail comes from. The one error a second goes to whichever packet arrives first, and each of the test's two absent ranks needs one of its own. At first each is sent 40 hellos a second, and as many
path trials. The hellos then slow to 12 a second, while in the second half of every attempt the trials rise to 88. So a rank's share of the errors falls from a quarter to about a tenth, and a run that is unlucky at first stays so.
Of 150 runs, 135 ended within 10 s of the firewall's coming, 10 after 12 s, and the others after 15, 18, 18, 21 and 31 s.

A trial could count after all, since its whole envelope is quoted and is sealed with the job's key.
But the other flows' sockets are connected to the discard port, so the kernel matches no error to them, and changing that was too much so near a release. Sending no trials to a peer whose port
bounces was not built either: it would keep a detour from being found round a firewall.

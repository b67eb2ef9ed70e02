# Two packets for each message, and three under loss

**The problem.** `bench/run mpi solver` is conjugate gradients over MPI: each iteration is a halo exchange and two all-reduces of one
number. On an idle machine, 4 hosts with a rank each, it took 208 µs an iteration where Open MPI over libfabric's `net` took 135,
and 311 against 215 at 1% loss. We sent 1.98 packets for each message, and 3.10 under loss; TCP sends 1.04 to 1.10. A send costs
about 17 µs there, so the count of packets was the whole story. The second packet was the delivery ACK that P1 needs. The third
was the transport's ACK of the packet that carried it.

## Delivery ACKs that nobody waits for

Open MPI injects blocking sends, so two thirds of the solver's messages have no completion that anybody could wait for. Their
headers now say so, and the ACK rides on the next record or leaves with the delayed ACK. A flush, a fence or a close sends one more
control message, which makes all earlier messages awaited. A sender whose queue is half full asks for prompt ACKs.

We did not build the opposite default, in which every ACK is deferred until an idle sender asks for it. The question would be a
packet too, and would put a round trip into every wait.

| solver, `clean`, 4 x 1 | packets a message |
|---|---|
| before | 1.98 |
| deferred ACKs for injects | 1.33 |
| and the halos wait for the poll that follows them, so that the later rank's carry its ACKs ([coalescing.md](coalescing.md)) | 1.28 to 1.32 |
| with buffered sends | 1.00 |

What is left is P1 itself: of two ranks that swap halos and wait, at least one must send an ACK alone.

## The third packet

After a loss every transmission used to ask for a prompt ACK, so that a lost tail could be probed after two round trips.

| solver, `lossy`, 4 x 1, on a loaded machine | packets a message | µs an iteration |
|---|---|---|
| every transmission asks for a prompt ACK | 2.54 | 257 |
| a lone packet asks for one within 100 µs | 1.39 | 185 |
| and a response asks for none | 1.37 | 166 |
| the same with 50 µs | 1.40 | 186 |

**A response needs no timer of its own**, since it carries the ACK of the request, and so the requester's timer covers it. The first
form of this rule failed two simulated incasts: at 30% loss the goodput fell to 45%. There the senders' timers have backed off or are
held by the rate contract, while the receiver may retransmit freely. We dropped the rule, since the solver hardly needs it. But chains
of atomics to random peers have no next message for an ACK to ride on, and stayed at 1.9 packets an operation. So the rule came back,
for the case in which its premise holds: the response leaves within 100 µs of a request that was no probe, outside an incast.

**A trap.** Any later packet used to replace the timer's request. With this rule, a rank's own response could then slacken the very
timer on which its peer was relying. A request for a prompt ACK now stays in force until it is answered.

## Buffered sends

`FI_SENNIT_COMPLETION=inject` is an inject together with an immediate completion. When the 2 MiB for copies are spent, it falls
back to an ordinary send. Returning `try_again` was rejected: Open MPI repeats the call until it succeeds, so `MPI_Isend` would wait
for its receiver.

## Polls that idled

hpcc's RandomAccess tests for a message after each update, which looked like a waiting loop, and so each test was made to idle
for a microsecond. Now such a caller returns at once, and reads the socket only every 2 µs. An update fell from 679 ns to 127, where
Open MPI over TCP takes 339 (medians of two runs on an idle machine, `bench/run mpi hpcc`).

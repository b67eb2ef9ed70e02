# Looking into a running process

## The way in

`sennit stat` must work with no restart, for the same user only, at no cost while idle, and leave nothing after SIGKILL.
Only the last of these options was built; the others fell on paper.

| option | against it |
|---|---|
| Counters in a shared file | "What does it wait for?" means walking queues, so the process would have to keep publishing. A named file outlives SIGKILL. |
| A signal | It belongs to the application. |
| An abstract unix socket | Any user can connect, so we would check credentials and fend off floods ourselves. Replies need buffers and timeouts for slow readers. The name is invisible from another network namespace, and so from outside a container. |
| A pipe and a memfd, opened through `/proc/PID/fd` | Three descriptors a domain. A process that has changed its user can be looked into only by root. |

The kernel does the checking, and the process never writes to a visitor, so there is no client state at all. The progress thread
polls one more descriptor. The pipe is cut to one page: at the default of 16, a thousand ranks would use up
`pipe-user-pages-soft`, and every other pipe of that user would shrink. A call takes about 20 ms, most of it the tool's
own pauses.

## Ages, and the trace

Reading even the coarse clock costs several nanoseconds a post. Operations instead copy the lanes' last reading. That is
stale only while everybody sleeps, which a post can tell from one flag.

An endpoint that sends 8 bytes to itself over `shm`, 64 at a time (the loop of `micro-endpoint`); best of 20 batches,
five alternating runs on a loaded machine:

| | ns a message | instructions (callgrind) |
|---|---|---|
| before 0072653 | 196.5 to 198.6 | 2,610 |
| after, trace off | 193.9 to 197.5 | 2,648 |
| trace on | 321 to 333 | |

With one message at a time, `micro-endpoint` gave 469 to 494 ns before, and 489 to 498 after, with one run of 629. So
there the cost may be up to 4%. The trace's is four readings of the clock a message.

## What it showed

The first version said "no matching receive" of a send whose packets never arrived: messaging cannot tell the two apart.
It now asks the transport first. It also printed the same line for each of the 16 receives that a job keeps for its
barriers, which buried the rest; equal lines are now counted.

Its first real use was on the 4 GiB test over `direct`, which failed under load with `peer_unreachable` on both sides. The
first guess was registration holding the lock. But `sennit stat` showed gigabytes flowing with no retransmission, and a
round trip of 0 µs at the sender alone, so its stamps were in the future. Each turn of a link drew a stamp even when the
staging ring was full and nothing left, and such turns come faster than the 256 ns tick. Past a lead of 100 ms no echo
counted as proof of life. Since 43a8734 only a packet draws a stamp.

## The dissector

Endpoints have no fixed port, so it recognises a conversation by a CRC that holds. The same running CRC finds the packets
inside a datagram that offload has merged, which nothing else in a capture marks.

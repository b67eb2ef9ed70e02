# Leases for ports, and fewer excuses

## The problem

[Errors were late](late-errors.md#what-remains) where a machine went on vouching for a process that nobody could reach. A port counted as healthy until it was proven blocked, and being behind began a deadline again for ever.
Figures are simulated unless they say otherwise. The *starved gather* is that of the scenario `starved_root_is_given_up`, whose root reads up to 9 s late.

## When a lease lapses

| option | result |
|---|---|
| Whenever a ping is unanswered. | A cut of the whole machine blocks all its ports. A silent machine got 8.4 packets a second where 3 are allowed. One with a round trip of 4 s got 25 where 3.6 are, and its word grew 8 s old. |
| Only if the machine has been answered since, by anybody. | The link's tests pass unchanged, with the two that were expected to fail. A machine that nobody answers can vouch for nobody anyway. This was chosen. |

Five details each failed first.

- Estimating when the oldest unanswered ping had left made a word 10.1 s old at a round trip of 4 s. The times are now kept.
- Judging by `ReadLag` failed the starved gather in 3 of 4 seeds, since that estimate trails a growing queue by 2 to 5 s. The wait of the packet that was read last failed none of those.
- With real processes, the scenario `slow_root_is_given_up` on three busy cores then failed in 3 of 3 runs. The root lost its core for 2.7 s between reading and judging, and took its port for blocked for 10 s. It now keeps the *time* up to which it has read, counts a ping as gone only by the next check, and allows a pong as much delay as it has itself.
- A port whose partner was dead and whose contact was cut off seemed blocked for 3 s. It now tries processes of the directory as often as its contact.
- A process that waits for nobody would keep a dead contact. Whoever probes it now becomes its contact. This was found by reading.

A process that is behind now answers old pings too, since a lease may depend on them.

## Who is excused

| option | the starved gather |
|---|---|
| Being behind excuses nothing, and only the wait for a turn does. | It failed in 3 of 3 seeds, with 2,025 to 2,513 failures. |
| The same, and a peer in doubt is asked harder. | It failed in 3 of 3, with over 3,000. |
| The excuse ends after four timeouts. | It failed in 4 of 4, with 1,002 to 2,265. |
| Only a process with more peers than it can answer is excused. | It failed in none of 4. This was chosen. |

Keepalives already slow down to 40 a second for the slowest process, which serves 170 peers in half a timeout. A link counts the sessions of all its processes. Without that, 128 ranks on two slow hosts failed nothing, but took 34 s to simulate in place of 6.

So a cut of one pair of ports at a hub is still not reported while the hub is behind. Its waiters cannot tell that from a question that waits in the hub's queue. That needs the hub to say how far it has *answered*, which was not built.

Two more attempts followed.

| option | result |
|---|---|
| The excuse ends 8.5 or 17 s after a session's first question has really left. | The starved gather failed in 4 of 4 seeds with either, with 1,731 to 2,457 failures. So live peers there go unanswered for longer than any bound that would keep P4. |
| No thresholds of overload: the error comes at the bound, or once 6.5 s of asking have counted. | That gather passed 4 of 4. But only 30 of 32 idle pairs were reported in time, against 28, and an outage leaves half the time to get through. It was not taken. |

## What the clock excuses

A process that [waited for a core](starved-processes.md) got 17 s more, on its neighbours' word. But they cannot see whether its port works, so an error could take 25 s. That word, its flag and the inquiries for it are deleted.
The cost is that a rank which gets no core for 8.5 s is given up by other machines. Shared memory keeps asking the kernel, since a peer there that is alive cannot be unreachable.

The judge of `sennit chaos` stopped its clock for every wait of the waiter for a core. Now only those in the last 2 s count, as for the library.

## Results

The starved gather passed on network seeds 26 to 43. One real run of `blocked_hub` with seed 940025, on three saturated cores, had no violation, and `slow_root_is_given_up` passed its one run there.
Two sweeps of 8,000 fresh seeds had no late error, and one needless failure each, both with broken relays. Seed 2000670000521 fails without these changes too. Seed 2000680000159 passes without these changes, and is not traced.

Most needless failures with hubs had [one cause](bugs/stopped_contact_blocks_port.md). With that mended, 27,000 seeds with hubs and 32,000 of five families had no violation. Nor had 50,000 at c69290e7. Seeds 1694029825 and 1343071379 still failed. The first has since become another run.

`blocked_hub` then ran with seeds 940025 to 940034, two at a time on three saturated cores. Nine runs were clean. In 940027, 41 errors after one block of incoming packets were late, and the latest that was printed took 10.7 s. That block began 4.7 s after another had ended.
Its record shows the condition of `late_reader_finds_blocked_port_late`. The hub was still working off the resets of the earlier block, and took 105 of them 3.3 s after the last packet could have reached it. From then on it waited for a core over three quarters of the time.
Most waiters failed 9.3 to 9.8 s into the block, so the hub's word had gone on for a second too long. The record has no heartbeats, and does not show why the others took longer still.

An error after 11.4 s in `workers`, with seed 36477, was `late_own_pause_puts_error_off`. The waiter had asked for 6.7 s, was paused for 4 s, and then listened for 0.7 s. The judge of that day allowed 0.45 s. The present one allows the documented listening, and accepts the record.

The trial `APauseAmidTheLossOfLargePacketsDoesNotRestartTheDeadline` failed once on three overloaded cores. A worker had no error for a rank that never started after 11 s, of which it had waited 4.7 s for a core.
Its watch may have begun seconds after the post. The judge no longer excuses such early waits. The test keeps no record, so that is a guess.

The expected failures `lease_gives_up_live_peer` and `unmeasured_loss_adds_to_outage` were single seeds, which changes of the protocol turned into other runs. They now stage their causes on the link alone.
In an hour at 30% loss, one of 16 ports seems blocked for over 5 s. In 13 of 100 spells of new loss a word grows 3.5 s old, and in none if the loss was known.

# Late errors over the machine link

## The problem

[The check of 0.5](checking-features.md#still-open) found errors after up to 13.7 s when one port was blocked, and after 10.8 s when a peer died during a cut.
The guess was that waits for dead addresses use the keepalives up, and that rationed time does not count against a peer.

## The causes

That guess was mostly wrong. A simulated job of 8 hosts, in which every process waited for 32 dead addresses, reported every fault in time.
So every question of the real load was logged, with the reason why its time did or did not count. The dead addresses only started the machine link. There, any sign of an overload begins the deadline of an open question again, and the first two rows were false signs.

| cause | evidence | now |
|---|---|---|
| A process called itself *behind* whenever its socket had dropped anything. Linux counts a packet with a wrong checksum as dropped, and the lab damages some all the time. | Of 1,095 such marks in 50 faults, 1,065 were for one to three packets. | It takes over 48 drops between two marks, and over a tenth of what was read. |
| One heartbeat that was 150 ms late made a link count as overloaded. A replayed one also replaced the stamp that is echoed, so that the next round trip seemed long. | 12% of the round trips seemed to have waited over 38 ms. | A stamp never gives way to an older one, which leaves 5%. It takes three late ones in a row, which 0.15% are. |
| Keepalives went to whichever session asked just as one was free. | With 32 simulated hosts, single sessions were reported after 19 and 25 s. | An idle session may take its turn as early as it has waited long, up to 1.8 s. Peers without a session have a ration of their own. |
| A machine vouched for a dead process up to its death, although nobody could reach it then. | Simulated, a death 6 s into a cut was reported after 13.9 s. | Once a process is seen to have stopped during a silence of its machine, the word for it goes back to 1.2 s after that began. |

The load of 1,000 faults then had 4 late errors, against 338, and 12 needless failures. Each kind was one episode, with a cause of its own. Both are fixed.

- **The waiter's own pause counts twice,** as time without questions and as a pause. Simulated, a pause of 3 s gives errors after 12.5 to 13.0 s. With the fix it is time without questions only if none can be sent on waking,
  so that a starved process cannot give up a peer that it has never asked. A pause and under 1.25 s without questions then share the one margin that P4 leaves.
- **A successor inherits the silence of its predecessor.** Its hello counts as a lone answer, so a pause of 4.8 s just after it failed the new session. With the fix, a session that takes over no operations gets a whole deadline.

## What was not chosen

- **Counting the time of a cut against an open question.** After 4.9 s, a rationed session would have two or three tries left. At 1% loss that gives up some of 65,536 live peers.
- **Doubting every word that ends a silence,** as is done with a lone answer. Running peers would then need two exchanges after each outage, which heavy loss and overload do not leave time for.
- **Keeping the last silence once for each machine.** It was built. Retries that went to dead ports made a second, short silence, which replaced the first: 2 of 5 seeds were still late. So each process keeps its own.
- **Taking the word back for any old mark.** A port that seems blocked for a moment has one too. With 30% loss after each of 200 cuts, 262 of 300 runs gave a live peer up, against about 4 in 100 before and now.
  So it is never taken back for a process that has sent the heartbeat, has been behind, or has been seen to run since.
- **Stopping the deadline for a short overload, in place of beginning it again.** It was built, in commit 4fa7ab3a. A real overload shows only now and then, and what lay between added up:
  the gather of `starved_root_is_given_up` failed in 4 of 12 seeds, against 2 before and now, and `crowded_detour_carries_sessions` in 4 of 16, against 3.
- **Early turns for every kind of keepalive.** When 999 senders begin together, the early turns are one burst. That starved root then failed in every seed.

## The second round

With those two fixes, and on shared cores, the same 1,000 faults had no needless failure, but 23 late errors in two episodes, after 10.2 and 11.8 s. In both the waiter's own port was cut, and the peer's machine had other faults.
Their records hold no reasons. They show that only the sessions with one machine were late, so the waiter's budget of probes, which was the first suspect, is unlikely.

A logged trial of six real workers then showed a cause that fits. **One late heartbeat passed for a standing queue** of 0.1 to 1.7 s, and no other came to correct that. The two machines then repeated about one question a second,
and a deadline lost up to 1.8 s as time without questions. Now one or two late heartbeats in a row do not slow the repeats, just as they do not count as an overload.
Staged in `RationedKeepalives`, 4 of 40 seeds were late before, after up to 11.6 s. None of those is now, and the latest takes 9.5 s.
Of 100 fresh seeds, three are still late, after 11.7 to 12.0 s, and one takes 10.0 s. [One bound](#one-bound-for-all-excuses) mended those.

Three weaknesses were seen on the way. They remain, and use up some of what that bound allows.

- The probes of a session's own timers count as questions only if a check happens to follow one closely. Counting them all was built, and alone left 3 of those 40 seeds late, since late answers had slowed the timers too.
- A blocked port would cap such a delay, but took 5 s to be noticed in a simulated job with half of its addresses dead. A busy machine pings nobody, so it learns only after the cut that its partner is dead.
- Heartbeats that are retried because a port is blocked count as lost. Links of the lab seemed to lose 40 to 70%, and then demand two or three times as many questions before time counts.

Idle sessions are still checked in turn. With 16 of them between two of 32 machines, which is the share of a machine that has 512, a turn comes every 1.8 s.
Where late answers also slowed the retries, 7 of 20 seeds then reported a cut of one pair of ports after 10.0 to 11.2 s. The test, `RationedKeepalives`, has 16 machines.

## One bound for all excuses

[The next check](checking-release.md#after-the-last-fixes) still had an error after 11.1 s. Each round had removed one false sign of overload, and any true one, however brief, still began the deadline again.
A logged load of 24 workers and 150 faults showed two, with errors 13.7 and 14.4 s after the last answer: the peer had said for a second or so that it was behind, as one does that wakes from a pause.

So the rule was turned round. **The error comes 9.75 s after the peer's last answer, unless the time that does not count makes an overload.** That time is the wait for a turn, the time without repeats, and the time in which either side is behind.
2.5 s of it are an overload, because 0.6 s before the first question, an outage of 5 s and 1.5 s of listening leave no more. So is a third of a silence that is still short, or an outage just after an overload began would find the deadline half spent.

The same logs showed four more causes.

| cause | evidence | now |
|---|---|---|
| Late answers slowed keepalives to one in 0.4 s, or stopped them for 1.4 s. But answers are late after every pause, and when the network has held a question. | Seeds 830077701, 830540630, 830562447 and 830938097. Between two pauses a peer was asked a few times, or not at all. Time without questions also made errors late. | They slow nothing once 1.25 s count against the peer. The machines' ration and the queues still do. |
| A padded answer to a hello was a proof if the peer had been silent when that left. But the hello that rides on a session's packets is small even then. | Seed 830874176: a write into a black hole failed after 12.3 s. | The lowest bit of a hello's timestamp says whether it was padded. |
| A process that reads seconds late took its own port for blocked, since its pongs lay unread. | In `starved_root_is_given_up` the root's mark stood still for up to 6.2 s. | While a process reads late, a block begins only once it has read no answer for its lag and 2.4 s more, up to 7.3 s. |
| A peer that first said it was behind after 4.25 s had no excuse. That was meant only for a waiter whose port is blocked. | The same gather, with network seed 6. | It holds only for such a waiter. |

With all that, the same load had no error later than 9.74 s. Of 2,500 runs of five `RationedKeepalives` cases on other seeds one is late, where 13 of 1,500 were. Its idle session had waited 3.1 s for a turn.
The starved gather passes on network seeds 1 to 20. Before, one of the first 12 failed.

A first version let no block begin at all while a process is behind, so that one which always is never had its port reported. With 2.4 s in place of 7.3, the starved gather failed on seed 6 again.
It failed on 3 of 12 while the 7.3 s could begin before the first ping, and while pongs that were read over 8.5 s late did not count.
7.3 s for any process that is behind left P4 no margin, although one can be behind with its sending alone.
An extra check at 1.25 s made heartbeats more punctual, and cost the idle hub of 7,999 waiters 3% more packets. It is now made only without the machine link: 3,514 to 3,559 a second in three seeds, against 3,512 to 3,563 before.

Two first versions of the bound gave live peers up.

- It left all of the waiter's pauses out of the time that does not count. A starved root is paused nearly all the time, and gave up six peers just after it first asked them. Now only a pause counts so that alone held the question up.
- It trusted a word that had been 4.3 s on its way, in `crowded_detour_carries_sessions`. A word that is over 2.5 s old when it comes now shows an overload by itself.

Making the probes of a path search pay into the budget, or wait for the queues, changed nothing for [crowded detours](bugs/crowded_detour_gives_up_live_peers.md) in 20 seeds at 3 Mbit/s, and was not kept.

The load of 1,000 faults then had no violation, and no error later than 9.3 s where the waiter ran throughout.

## Two more seeds

Four of 150,000 fresh seeds still failed. Two are fixed, each by one change alone, and [two remain](#what-remains).

| cause | evidence | now |
|---|---|---|
| A peer says that it is behind as it wakes, and was then spared keepalives however old its machine's word was. | In 850009454 it was not asked for 1.6 of the 2 s between a pause and a cut, although that word was 5 s old. | No peer is spared once half of its deadline has passed. |
| One lost ping makes a port seem blocked, as of up to 2.4 s earlier. The next pong ended that, but the mark stayed old until the next check. | In 1840301478 the last heartbeat before a cut carried that mark, so the word was 3.7 s old when the cut began. | The answer that ends a block renews the mark. A heartbeat that leaves during the block still takes the word back. |

## What remains

[Leases for ports](port-leases.md) have since mended the two staged causes below.

**A hub's blocked port is reported late on saturated cores.** `sennit chaos trials --seed 940025 blocked_hub` shows it beside a sweep of seeds. Three blocks of 12 s, with the versions side by side, had 501 late operations before these fixes and 276 after.
Most of those that were printed had no error until the block ended.
In one logged block of large packets, the hub never found its port blocked. For 6 s it changed partners without learning that any had run. Then it had fresh echoes again, and was often behind.
Two causes that fit this have been staged without load. Neither has been shown to be the cause in the real trials.

- **Small answers pass for proof that the port works** (`small_answers_hide_narrowed_port`). `ProofOfLife::answered` reports every echo to the machine link, and a session of small messages is never in doubt.
  If such a hub is also behind, none of its waiters reports it in 10 s, in 5 of 5 seeds. Without either condition all do. This cannot explain a block of all sizes.
  Reporting only padded answers mends all five, and failed no simulated test and none of 8,000 seeds with hubs. It is not in, because it has not run on crowded real cores.
  Every busy process would then depend on its pings, and one whose port has seemed blocked is not excused as starved for 2.1 s.
- **A process that is behind answers no ping that is over 0.6 s old** (`slow_partners_hide_blocked_port`). If all who could be pinged read a second late, nobody is known to have run, and the hub's word is only 6.7 s old after 10 s of a block.
  Answering those pings mends that test. But the rule lets a process that is far behind catch up, and nothing else was run without it.

**Loss that has yet to be measured adds to an outage** (`unmeasured_loss_adds_to_outage`). In 1840303827 the job has 4,000 machines, so a heartbeat is retried only every 0.6 s until answers have shown loss.
At 30% each way, all six tries in 4.7 s failed, and a cut followed. The waiter's session got no turn for a keepalive. A neighbour exchanged data with the peer meanwhile, but only heartbeats are shared. Faster retries would cost every large job packets in each outage.

**A lossy send without reordering crawls** (`lossy_send_without_reordering_crawls`). In 840308070 nothing is stuck: the longest gap between two data packets is 0.16 s, and the send succeeds at 65.7 s if the run goes on.
The sender's packets have 512 bytes, 30% are lost each way, and the receiver keeps none out of order. So a round trip gains only a few, and about 2 MB are queued.

**Seed 1871000071 [has since been traced](bugs/rare_seeds_break_deadlines.md#what-remains)** (`untraced_seed_breaks_promise`). Amid heavy loss, a waiter that was paused for 4.6 s gives its peer up 7.4 s into a longer pause of that.
It was the only violation in 30,000 more fresh seeds, and its run is the same without the last two fixes.

**The starved gather fails on one network seed in eight** (`starved_gather_fails_on_some_seeds`). Seeds 1 to 20, on which the rules above were tried, hid that. Of seeds 26 to 105, ten fail before the last two fixes and ten after, with about 2,000 failures each. Only two seeds are in both sets. It is not traced.

**[A cut during the waiter's pause](checking-survive.md#the-recorded-check) is not reproduced.** The guess was that the waiter wakes behind, so that its pause counts as an overload.
Staged in `RationedKeepalives` with the recorded times, an overflowed socket puts the error off by up to 1.3 s, but none of 80 runs had it later than 8.3 s after the cut.

4333a5d8 lets only padded answers prove a port. It mends the five staged seeds, but was not taken: busy processes would then depend on their pings, and that has not been tried on crowded cores.

A million fresh seeds from 870,000,000 on had no violation on dbdc0d29.

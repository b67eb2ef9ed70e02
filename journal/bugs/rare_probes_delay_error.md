# A path that drops all data, and passes a probe every few seconds, delays the error

**How it showed.** With one probe in 6.7 s let through, a send failed after 20 s. With one in 3 s or less it fails in time.

**Cause.** Each answer renews the peer's deadline, and the fix of [starved_session_gives_no_error](starved_session_gives_no_error.md) takes three answers to end the session.

**Fix.** An answer that still lacks data which we sent before the question is a proof only as of when that data became stuck. So the ordinary deadline ends the session. Nor does such an answer confirm
[a lone one](held_answer_joins_two_outages.md), so data that first waited through a silence for its grant gets no deadline of its own.

**Test.** `Silences.RareProbesDoNotPutOffTheErrorOfDataThatIsAllDropped`, with gaps of 0.5 to 8.5 s; the scenario `rare_probes_delay_error`: 8.9 s.

**Cost.** Data that is stuck counts against a peer as silence does, so it adds up with an outage that follows. And where a round trip is very long, few tries fit into the deadline.
These are the transfers of 60 KB between two transports that failed, of 100, before and after the fix. None did without loss.

| round trip | 5% loss | 15% | 30% |
|---|---|---|---|
| up to 1 s | 0, 0 | 0, 0 | at most 1 |
| 2 s | 0, 0 | 0, 0 | 1, 10 |
| 3 s | 0, 0 | 0, 6 | 7, 42 |
| 4 s | 0, 7 | 1, 31 | 13, 72 |

Four all-to-alls of 40 ranks, at 0.5 s and 30%, had 28 failures before and 54 after. One of 48 ranks had none at 0.3 s.

Since then, data that has been stuck for 1.25 s has its oldest packet retransmitted three at a time, unless either side is a hub. Two of those all-to-alls then had no failures, where they had 34.
Of 300 transfers at 30% loss, none fails at a round trip of 0.5 or 1 s, where 1 and 5 did (`Silences.ThirtyPercentLossFailsNoTransferAtARoundTripOfASecond`). At 2 s 34 fail, where 57 did, and from 3 s on little has changed.

**Limit.** To a sender this looks just like a live receiver that is overloaded, and giving that up is worse. So where either side is a hub, which includes the processes of an overloaded machine with many sessions, [any answer still counts](hub_trusts_any_answer.md).

**Attempts that failed.** Each ends a session whose oldest byte has been missing for a whole deadline, though the peer has answered meanwhile. The figures are the failures of
`sennit sim all-to-all --ranks 128 --per-host 32 --size 20K --real-machines --tunnel-us 200`, which has no fault, with network seeds 1 to 8.

| the session ends | failures |
|---|---|
| never | none |
| if the byte has been sent again | 21 to 85 |
| if it has been sent again twice | 15 to 58 |
| if it has been sent again, and the sender's link does not count as overloaded | none |

The first brought the error to 8.5 s for every gap up to 8 s, and passed 40,000 fault seeds. The last would not spare a slow root, whose senders do not find their own links overloaded. With each, data that first
waited through a silence for its grant had a deadline only from then on, which made 14.5 s in a trial.

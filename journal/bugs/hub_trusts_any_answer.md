# Where either side is a hub, a held answer or a rare probe still puts the error off

**How it showed.** The trial of [held_answer_joins_two_outages](held_answer_joins_two_outages.md), with a sender that knows of 600 processes, gets its error after 12.5 s.

**Cause.** That fix and the one of [rare_probes_delay_error](rare_probes_delay_error.md) leave hubs out, and a peer of a large job counts as one until it has advertised its gap.

**Fixed** by [the machine link](../machine-link.md): both rules now hold for every session, and overload is reported. A heartbeat that the network holds for seconds still counts as of its question,
at which time the peer was indeed within reach. That much cannot be changed without giving up slow machines. A hub may take 7 s for an answer. One that takes 6 s answers at 6 s what was asked at 0, and at 10 s what was asked at 4. So does a network that holds all answers
for 6 s, and from 4 s on drops all questions. The two look the same up to 10 s, when one must fail and the other must not. Likewise an overloaded hub may lose a sender's data for seconds and answer its probes.

**It came back in about one run of seven on busy cores,** with the error after 12.0 s. The sender's questions were rationed, 1.5 s apart, and any time for which one was overdue let the lone answer count in full.
Now that also takes a later word from the peer's machine, which the link is asking meanwhile.

**Test.** The scenario `hub_trusts_any_answer`.

**Attempts that failed.** Ending a session whose data was stuck for a deadline, hub or not, failed 15 to 85 operations of an overloaded all-to-all that has no fault: see [the table](rare_probes_delay_error.md).

Trusting a lone answer only while the hub has said that it is behind, or this side is behind or overloaded, mends the test: its error comes after 9.8 s. But the peers of a healthy hub are rightly silent for long, so nearly every answer then needs a second.
2,000 idle waiters cost 2,339 packets a second in place of 1,170, and the gather of 8,000 strangers at 150 µs has 1,080 failures in place of none.

**No expected failure shows what remains.** The held answers cannot be told from a slow hub, so no fix could pass such a test. The hub that loses data has not been staged.

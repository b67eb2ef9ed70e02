# An answer that is held up across two outages puts the error off

**How it showed.** The check of the promises, trial `echoes` with seed 631633, broke promise 7 in two runs of four: operations failed after 10.8 to 11.9 s of their owner's running time. In the run that was kept, a machine's
outgoing packets were dropped for 8 s, and its incoming ones for the next 9 s, while the network delivered late copies. The other run's record was not kept.

**Cause.** The errors came 8.5 s after moments at which hellos could still reach that machine, so an answer to one must have got through afterwards. It is a proof of life as of when the hello left, although packets never passed both ways at once.
The test stages just that, and gets its error after 12.5 s, in version 0.3 too.

**It is open.** No fix has been tried. To the waiting side this looks like a short outage that heals, and a second that begins a moment later. A late answer could renew the deadline only in part until a prompt one follows,
but hubs answer seconds late as a matter of course.

**Test.** `tests/bugs/held_answer_joins_two_outages`, an expected failure.

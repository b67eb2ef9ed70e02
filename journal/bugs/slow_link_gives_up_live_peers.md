# Two processes give each other up on a link of 128 kbit/s

**How it showed.** `sennit sim all-to-all --ranks 2 --per-host 1 --size 200K --gbit 0.000128` has no fault, and fails after 8.5 s. At 256 kbit/s it does not.
It is partly a regression: 37febe0 finishes this case, and fails only from 96 kbit/s down.

**Cause.** The link's queue of 128 KiB holds 8 s, and nothing that fills it is paced by the link's rate. Three things add up.

1. The first grant is 64 KiB, which takes 4.1 s. Each side's answers queue behind its own data, so each hears no proof for that long, and doubts the path.
2. That sets off a search, which from 4.3 s on sends a trial every 10 ms. Trials are 900 of the pair's 1,400 packets. [They now have 512 bytes](narrow_path_ignores_detour.md), where they had 61, and at that pace are three times what the link carries.
   Padded probes take up to two thirds of it too. No padded answer gets through in time.
3. Without any trials one does, but [it is a lone answer](held_answer_joins_two_outages.md), and the next round trip cannot end within the bound of 10 s. The pair then fails at 9.8 s.

The size of a trial and the rule for lone answers are both newer than 37febe0. Each mends a broken promise on ordinary links.

**Attempts.** Each figure is the lowest of 32, 64, 96, 128, 160, 192, 256, 384 and 512 kbit/s from which messages of 200 KiB fail nothing.

| | two ranks | four ranks | one way |
|---|---|---|---|
| 37febe0 | 128 | 256 | 96 |
| now | 256 | 512 | 160 |
| quick trials 50 ms apart, and not 10 | 256 | 384 | 128 |
| no quick trials while the link counts as overloaded | 256 | 384 | 128 |
| guesses are not padded, but races and responses are | 256 | 384 | 128 |
| a first window of 16 KiB | 160 | 384 | 128 |
| that window, and no quick trials under overload | 128 | 192 | 96 |
| to show the cause: any answer counts in full | 256 | 512 | 160 |
| to show the cause: no trials | 192 | 256 | 96 |
| to show the cause: both of those | 128 | 160 | 96 |
| to show the cause: no trials, and a first window of 16 KiB | 64 | 96 | 32 |

**It is open.** Only the smaller window together with slower trials passes the test, and that merely moves the limit back to where it was. The window makes a first exchange of 200 KiB 16 to 26% slower at 10 Gbit/s,
and the slower trials would hold back the search for a detour whenever a cut meets an overload. So it was not kept, nor put through the fault seeds.
A cure needs the sender to learn the link's rate, and to pace its first window, its probes and its trials by that. The receiver cannot: it makes its first grant before it has measured a round trip.

**Test.** `tests/bugs/slow_link_gives_up_live_peers`, an expected failure.

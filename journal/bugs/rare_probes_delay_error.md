# A path that drops all data, and passes a probe every few seconds, delays the error

**How it showed.** With one probe in 6.7 s let through, a send failed after 20 s. With one in 3 s or less it fails in time.

**Cause.** Each answer renews the peer's deadline, and the fix of [starved_session_gives_no_error](starved_session_gives_no_error.md) takes three answers to end the session.

**It is open.** To a sender this looks just like a live receiver that is overloaded, and giving that up is worse.

**Test.** `tests/bugs/rare_probes_delay_error`, an expected failure. It shows in about two runs of three.

**Attempts that failed.** Each ends a session whose oldest byte has been missing for a whole deadline, though the peer has answered meanwhile. The figures are the failures of
`sennit sim all-to-all --ranks 128 --per-host 32 --size 20K --real-machines --tunnel-us 200`, which has no fault, with network seeds 1 to 8.

| the session ends | failures |
|---|---|
| as it is | none |
| if the byte has been sent again | 21 to 85 |
| if it has been sent again twice | 15 to 58 |
| if it has been sent again, and the sender's link does not count as overloaded | none |

The first brought the error to 8.5 s for every gap up to 8 s, and passed 40,000 fault seeds. The last is the one to go on from. It was left out because the senders of a slow root do not find their own links
overloaded, and it has not been tried with 1,000 real ones. Nor is any of them enough: data that first waits through a silence for its grant has a deadline only from then on, which made 14.5 s in a trial.

# What happened

A client that read a counter, then its errors, and then slept after `fi_trywait`, slept through the last success.

**Cause.** Reading either count lowered the descriptor for both, and `fi_trywait` said yes for every counter.

**Fix.** Reading one count leaves the descriptor raised if the other has changed since the last read. `fi_trywait` refuses once for each change that the client has not read.

**Tests.** The scenario `counter_trywait_sleeps_through`; `Counters.TrywaitRefusesOnceForEachChangeThatTheClientHasNotRead`.

**Cost.** One needless wake-up, now and then.

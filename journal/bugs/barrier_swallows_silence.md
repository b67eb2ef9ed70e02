# What happened

A rank stopped right after `Job::barrier`. Its parent waited 8.5 s for an ACK and succeeded, and the next call waited 8.5 s more.

**Cause.** The group forgot that the member had been given up, and nobody else watched it.

**Fix.** The watchdog notes the member. If the next call is still pending at a look, it asks the member, and fails the group after 0.6 s without an answer.
A member that has come back fails nothing. The other ranks also watch it themselves: see [only_watcher_takes_news_with_it](only_watcher_takes_news_with_it.md).

**Test.** The scenario `barrier_swallows_silence`: 8.9 s at most, against 17.

**Cost.** None for a call that ends within 0.2 s.

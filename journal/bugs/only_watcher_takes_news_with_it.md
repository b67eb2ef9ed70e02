# What happened

With one rank silent, a second that stopped 8 s later held a call up for 15.6 s.

**Cause.** A leaf had one watcher, and a notice went round a neighbour only after a whole timeout. Two siblings had the same cause: nobody noticed a silent rank, or
one that had gone, while its only neighbour was late for the call.

**Fix.** The driver lets the engine look at pending calls every 200 ms. A call that two looks find in the tree exchange watches eight more members, spread over the group.
A notice that two looks find undelivered goes round its addressee, until 64 members have been told. A watched member that has left is reported to its neighbour,
which fails the group if it has yet to make the call.

**Tests.** The scenario `only_watcher_takes_news_with_it`; `OneDeadlineCoversACall...` and `...ThoughItsOnlyNeighbourIsLate` in `faults_test.cpp`, whose driver now makes the looks too.

**Cost.** Up to 16 more sessions and their keepalives for a rank that waits for over 0.2 s, five wake-ups a second, and a reading of the clock for each wait on the queue. A cut of over 8.5 s between
two ranks that never talk can now fail a call that waits for so long.

**Limit.** If all nine watchers of a rank stop as well, the error is due 10 s after their stop. After the exchange only data partners watch, since a rank may then
finish and leave without a word.
Any fixed number of watchers can all stop. Only if every rank watched every other would none be missed, and that takes a session for each pair. `all_watchers_take_news_with_them` is the expected failure.

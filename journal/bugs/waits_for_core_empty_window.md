# A root that waited long for its core emptied its congestion window, and a gather crawled

**How it showed.** A real gather from 999 senders took in 0.4 MB a second, with a window that fell to 9 KB again and again. In simulation, with no fault,
`sennit sim incast --per-host 8 --socket 8M --queue 64M --loss 1 --core-wait-ms 800` had not finished after 120 s in two seeds of three. It had taken 16 s before [the fixes for a slow root](slow_root_is_given_up.md).

**Cause.** A process that is behind shrank its window by all data that had waited in its socket for 0.5 s. One long wait for a core makes a whole window that late, though the data has delayed nothing.

**Fix.** The window shrinks only for a backlog: the packets before must have waited as long, and the process must not have run out of work since.

**Tests.** `Incast.LongWaitsForItsCoreDoNotEmptyTheRootsWindow` and `Contract.OnlyABacklogMakesTheSocketABottleneck`. With the fix taken out both fail: two gathers of three are not over after 120 s.

**Cost.** A true backlog is noticed one wait later. At the very limit, a root that needs 3,200 to 4,000 µs for a send, one or two simulated gathers of eight now have 6 to 21 failures, where none had any.

**Attempts that failed.** A threshold of 1.4 s gave up to 684 failures there, and deducting the longest absence from the wait up to 668.

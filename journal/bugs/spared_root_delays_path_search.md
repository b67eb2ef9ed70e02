# A sender with a broken flow to a root that was behind searched too late, and gave it up

**How it showed.** `sennit sim incast --per-host 8 --socket 8M --queue 64M --loss 1 --core-wait-ms 300 --blackhole 25 --break-after-ms 3000` had 2 to 8 failures in most seeds. Before [the fixes for a slow root](slow_root_is_given_up.md) it had none, and took 15 s.

**Cause.** Nobody guessed at paths to a hub that was behind until half of the deadline had gone. But the deadline does not run while neighbours vouch for the hub, which is for up to 34 s.
So the search began that late, and then had 4 s to find a path between two slow processes.

**Fix.** Guesses also begin once the search itself has lasted for a deadline. No seed of 16 fails, and they take 23 to 39 s.

**Test.** `Incast.BrokenFlowsToARootThatIsBehindAreReplacedInTime`. With the fix taken out, both of its seeds fail.

**Cost.** A root that leaves a sender unanswered for 8.5 s gets trials from it. A broken flow to it is still replaced later than before those fixes.

**Attempts that were dropped.** Half a deadline takes 21 s here, but brought up to 336 failures to a root that needs 4,000 µs for a send. Not holding guesses back at all takes 16 s here, but a root that needs 3,200 µs for a send then receives a third fewer messages.

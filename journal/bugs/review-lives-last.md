# A review of the last fixes for restarts, last words and grants

A reviewer who had not written them attacked 8e3a1a14, 4e384772, d15a588a, f8860963 and 8d98ab27 on real processes, and found no regression.

## Found

| bug | class | state |
|---|---|---|
| [silent_failure_counts_as_told](silent_failure_counts_as_told.md) | wrong answer | fixed |
| [taken_port_hides_distant_exit](taken_port_hides_distant_exit.md) | a job lost needlessly | open |

Both are older than those commits. The reviewer wrote the fix, and nobody else has attacked it.

## Tried

| commit | trial | result |
|---|---|---|
| 8e3a1a14, 4e384772 | A peer closed or was killed, and came back with its old key. Its client posted operations, opened and closed endpoints and read its queue at random. Nothing was to land before it had read a failure, and new endpoints had to reach the peer afterwards. | 6 of 444 runs showed the first bug, all with an inject. After the fix, none of 799 did. |
| d15a588a | A process with last words was paused, lost its main thread, forked, changed its user, or had a namespace of process ids of its own, as did its neighbour: 27 cases. | Its words were never final while it lived, and always afterwards. |
| d15a588a | 300 forks beside an endpoint that was not enabled, an exit with one, and limits of 4 to 39 open files. | As before. No thread was left, and an endpoint needs no more files. |
| d15a588a | One to six ranks on each of two machines. The first's were killed, and their ports taken. | The second bug. |
| f8860963 | Its check, 84 times on four busy cores; 36 of those beside 24 processes that spun. | It always passed. The slowest write took 140 ms, and 800 are allowed. |
| f8860963 | 39 live senders, whose receiver paused for 3 to 7 s, without loss and with 10%. | All went on within 0.15 s, as before. |
| 8d98ab27 | A cut with a detour, among 7 to 17 ranks on links of 5 to 20 Mbit/s with queues of 0.4 s: 12 runs. And 12 simulated jobs with cuts. | No failure, and about the same delays as before. |

In eight of the 799 runs a write landed after `may_have_restarted`, for a peer whose incarnation was not named. That call is to act as `restarted` does, and the plug-in makes it only for a named one.

## The argument that no fix is possible

That of [restarted_takes_only_known_life_for_old](restarted_takes_only_known_life_for_old.md) holds. A life can start and die between any two packets, so no protocol can tell the two runs apart, and the promises ask for opposite results.
It holds for the silent address too, since `restarted` must return while a cut lasts. `twins.py` illustrates it and does not prove it: its silent life shares a kernel with the receiver, and shifts the times a little.

## Changed tests

- Three checks lost their file `open`, and one test its `DISABLED_`. Their limits are the same.
- `checks_bytes` in `tests/reliable/pair.hpp` is on unless a test turns it off, and only the new ones do.

## Seen and not traced

`Trial.EveryPromiseHoldsBetweenAllBindings` failed once among ten tests on four cores: no send from rank 0 to rank 4 succeeded for 11.2 s without a fault. The test had deleted its records.
Rank 4 used C, where the fix above does not run. [A later review](review-record-and-stall.md) got such stalls from the trial's packet loss, on older code too.
Two at once then passed. Ten at once on four cores all broke `P4-bounded`, five of them at 962aafe, and none stalled for over 4.4 s.

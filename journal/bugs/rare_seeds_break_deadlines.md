# Four fresh seeds have a stuck send, a late error or a needless failure

**Found by** a sweep of 271,722 fresh seeds, of which about two thirds were of `sennit sim faults`. None lost data or gave a wrong answer.

**How it showed.**

| seed | alarm |
|---|---|
| 1731058619 | An empty send is stuck after the faults have ended. |
| 731058769 | A send stays pending for 10.3 s without its peer. |
| 2000731058667 | A receive fails with `peer_unreachable`, without a cause. |
| 3000731071849 | So does a read. |

## The stuck send

**Cause.** The receiver took the message, and gave the sender up during a cut. Its delivery ACK and its one reset were lost. The sender's deadline outlasted the cut, and the receiver's machine then vouched for it again.
Only a keepalive would have shown that the session was gone, and among 8,000 machines an idle session's turn comes every 21 minutes. Among 1,000, two machines have a turn every 22 s.

**Fix.** Whoever is vouched for must tell those that it has given up. `ResetRepeater` repeats a stateless reset, with doubling gaps, while the peer's machine reports that the peer runs.
A count of ended sessions in the heartbeat was weighed. It would put all sessions of two machines in doubt whenever one process is lost.

**Tests.** `LostReset.IsRepeatedToAPeerThatReliesOnHeartbeats`, and the scenario of this name.

## The late error

**Cause.** The waiter woke with 0.8 s of packets unread, which do not count against a peer. Its next check was set as if they would stay unread, and came 0.58 s later.

**Fix.** No check relies on unread time for longer than the gap between two keepalives.

**Tests.** `Watch.PacketsThatWereUnreadAtOneCheckPutNothingOffOnceTheyAreRead`, and the scenario of this name.

## What remains

Every check of the deadline was logged in these four runs. No fix was tried. The first two are the expected failure `rare_seeds_give_up_live_peers`, and the others are `long_cut_fails_peer_early` and `untraced_seed_breaks_promise`.

| seed | what the log shows |
|---|---|
| 2000731058667 | With 30% of flows broken, 138 packets reached the peer directly, but only 4 of its 179 came back, and none was a proof. Seven of eight relays were dead, and the peer's packets to the last were dropped 15 times in 16. The search found no path in 8.5 s. |
| 3000731071849 | At 30% loss, the first answer after the waiter's pause of 4.9 s took 1.4 s. No second came in the 0.6 s before a cut, so the two outages counted as one silence. |
| 1343071379 | The last heartbeat before the cut took the word for the peer back by 0.8 s, as when a port seems blocked. It was 4.3 s old when the cut began, and the session's own question had no turn until 3 s later. |
| 1871000071 | At about 40% loss, with the rations of 700 machines, the waiter had no proof of its own in the 2 s before its pause. The bound of 9.75 s ran from the last. The peer's pause lasted 10.4 s, so the error was due anyway. |

# A root that is slow for each packet gives live peers up in a gather from 8,000 strangers

**Open.** This is what [the fix for overloaded machines](overload_gives_up_live_peers.md) leaves. In simulation, a root names 7,999 senders that have never used the library, and they all begin to send 5 s later.
It bears 150 µs a packet. At 170 µs there are 2,299 failures, and at 200 µs 25,398. An all-to-all of 64 ranks, 8 to a host, bears 400 µs and fails at 800.

**Cause.** Such strangers are in no roll call, so the root must greet each of them. It sends 14,500 hellos in the first 3 s, and its link's queue grows to 3 s before any answer has told anybody of the overload.
Its last retries then come too late to be answered.

**Attempts.** The fixes on that page took the failures at 150 µs from 31 to none. The following were tried later, and none was kept.

A greeting takes four packets: the hello, its answer, the confirmation and its ACK. For 8,000 that is 5.4 s of the link, from 1.1 s on, so the last strangers have not been greeted when all begin to send.
Their sessions then open without a proof, and no question gets through the queue of the senders' first packets before 8.5 s. Pacing the greetings keeps the queue short until then, but cannot make them fit.

| | failures at 170 µs |
|---|---|
| as it is | 2,176 |
| No greetings while their answers come over 50 ms late | 2,215 |
| One greeting for each answer, beyond 64 at once and a trickle of 400 a second; a first greeting is no retry | 1,371 |
| That, and a stranger that has been greeted appears in roll calls | 1,480 |
| That, and only the first session with each machine is confirmed at once, so that a greeting takes two packets | 118, and 15,032 at 200 µs |
| The same without any pacing | 64, and the gather is not over in 120 s |

So pacing is not the cure, and halving the greeting only moves the limit by about a tenth, at the price of a second kind of handshake. Even ranks that need no greeting (`--warm-up 1`) take 38 s at 170 µs, since keepalives fill most of the link.

**Test.** The scenario `strangers_overload_slow_root`, an expected failure.

**The machine link moved the limit, and did not remove it.** Four seeds each have no failure at 170 and 200 µs. There are 1,128 at 240 µs, and at 300 every send fails.
So does every send of 1,999 strangers at 900 µs, which is quicker to simulate, and is now the test. `overload_gives_up_live_peers` holds 170 µs.

**At 150 µs it shows now and then.** Of 16 network seeds, 12 and 15 have 3 and 4 failures among 7,999 sends. `overload_gives_up_live_peers` runs seed 1, which has none, and any change of timing can tip that.
Since [strangers have a budget of retries of their own](dead_peers_take_all_retries.md), all 16 have none, and 170 µs has 1,807.

# A root that is slow for each packet gives live peers up in a gather from 8,000 strangers

**Open.** This is what [the fix for overloaded machines](overload_gives_up_live_peers.md) leaves. In simulation, a root names 7,999 senders that have never used the library, and they all begin to send 5 s later.
It bears 150 µs a packet. At 170 µs there are 2,299 failures, and at 200 µs 25,398. An all-to-all of 64 ranks, 8 to a host, bears 400 µs and fails at 800.

**Cause.** Such strangers are in no roll call, so the root must greet each of them. It sends 14,500 hellos in the first 3 s, and its link's queue grows to 3 s before any answer has told anybody of the overload.
Its last retries then come too late to be answered.

**Attempts.** The fixes on that page took the failures at 150 µs from 31 to none. Greeting strangers only as fast as they answer has not been tried.

**Test.** `tests/bugs/strangers_overload_slow_root`, an expected failure.

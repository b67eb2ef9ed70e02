# The root of a gather that gets under a hundredth of a core is given up

**Fixed** by [the machine link](../machine-link.md). The rest of this page is from before that. This is what [the fixes for a slow root](slow_root_is_given_up.md) leave. **Found by** their author.
Ranks that wait in the library now leave the root their cores, but a hundred that compute on its core would not. Nor is that enough with 500 polling ranks to a core.
In simulation, the root of 999 senders on 125 machines bears 4,000 µs for a send, and is given up from 5,000.

**Cause.** Each machine needs an answer once in 7 s, after a handshake and under loss. Such a root sends under 200 packets a second, and its answers are seconds old when they leave.

**Attempts.** That page has a table of them. Each moved the limit a little, or not at all. Some limit must remain, since a root that is slow enough cannot be told from a dead one within 10 s. A longer `peer_timeout` moves it.

**Test.** The scenario `starved_root_is_given_up`.

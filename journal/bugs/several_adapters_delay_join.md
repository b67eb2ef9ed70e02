# With `survive` and several adapters, every start waits for a whole peer timeout

**How it showed.** With `SENNIT_INTERFACE=eth0,eth1` and `survive`, a job of two machines takes 8.5 s to join, without any fault, and says that it waits for the bootstrap server. With one adapter, or without `survive`, it takes about a second or less.
With `SENNIT_PEER_TIMEOUT=3min`, a `join` of 14 s ended with "ranks 2-3 never arrived"; so would the default one, if the peer timeout exceeds its two minutes. Version 0.3 has the delay too.

**Found by** a tester of the operator's tools.

**Cause.** The monitor opens its contact point at the root's port, on every adapter. The relay wants that port on the loopback, but its endpoint bound it on the further adapters too, where it was taken.
Every rank took that failure to mean that another had the relay, and called an address at which nobody listened, until the session timed out.

**Fix.** An endpoint of the library's own at a loopback address that is none of the adapters binds only that. It costs nothing.

**Test.** The scenario `several_adapters_delay_join`.

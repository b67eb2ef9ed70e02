# Two ranks could not reach each other while a first adapter was dead, though their second ones worked

**How it showed.** Three hosts have two adapters each. One rank's first adapter is unplugged, and its first exchange with another rank failed with `peer_unreachable`.

**Cause.** A peer's other adapters were learned only inside a session, and hellos and relays go only to first adapters.

**Fix.** The address table, and the answer to `refresh`, name the other IP addresses of each machine that uses several. A search sends its trials there, to the port of the
peer's first adapter. An endpoint draws its port up to eight times, until all of its adapters have the same.

[The earlier attempt](../paths.md#not-done) sent packets of a live session to a port that may have been an earlier incarnation's. A trial holds nothing of a session, and
only the peer's signed response moves one. So the table need not say whose ports these are. A path to another adapter that was found before a session began is dropped when
it begins. That held only for sessions that hellos had opened, and now holds for those that begin by an introduction too.

**Tests.** The scenario `first_adapter_dead`, and `LikelyAdapters.*` in `tests/lifetimes`, which also watch what a vacated port is sent.

**Cost.** The table has 4 more bytes, and 17 for each machine with several adapters and 16 for each further adapter. The buffer that awaits it has 145 more bytes for each
rank, in any job, and lasts until the answer has come. Strangers may search up to three times before their first message passes, since each side drops its path when the session begins.

**Left.** [Those that get no table](first_adapter_dead_without_table.md).

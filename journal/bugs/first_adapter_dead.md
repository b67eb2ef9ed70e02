# Two ranks cannot reach each other while a first adapter is dead, though their second ones work

**How it showed.** Three hosts have two adapters each. One rank's first adapter is unplugged, and its first exchange with another rank fails with `peer_unreachable`.

**Cause.** A peer's other adapters are learned only inside a session, and hellos and relays go only to first adapters.

**It is open.** No fix has been tried since the one in [paths.md](../paths.md#not-done), which was unsafe. The cure is to name all adapters, with the incarnation that they belong to, in the address table and the address vector.

**Test.** `tests/bugs/first_adapter_dead`, an expected failure.

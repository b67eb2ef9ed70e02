# Review of the fixes for lives at addresses

A reviewer who had not written the code tried to break the fixes of [the review before](review-ports.md).

## Found

| bug | kind | state |
|---|---|---|
| [peer_at_reused_address_gets_back_in](peer_at_reused_address_gets_back_in.md) | wrong answer | fixed |
| [life_met_elsewhere_is_not_refused](life_met_elsewhere_is_not_refused.md) | wrong answer | fixed |
| [second_endpoint_writes_to_successor](second_endpoint_writes_to_successor.md) | wrong answer | fixed |
| [marked_chosen_key_reaches_successor](marked_chosen_key_reaches_successor.md) | wrong answer | fixed later |
| [newcomer_stays_refused](newcomer_stays_refused.md) | needless failure | fixed |
| [port_check_error_is_late_after_pause](port_check_error_is_late_after_pause.md) | late error | fixed |

## The model

`tests/faults/lives_test.cpp` lets lives start at three addresses, call, leave and run on elsewhere, while a program inserts them with and without names, removes them, says that they have restarted, and writes to them.
The program has two endpoints on one address vector, one on another, and one in another domain. A replaced life must be refused, a rightful one must get in, and no write may land in another life than was meant unless a failure has said so.
It passes 700 seeds on each route, of which CI runs 40.
It has no pauses or crashes, since it cannot predict when those are noticed. Nor does it judge a life that has left its address when `restarted` cannot tell whether anything has happened.

## Keys

Drawn keys then had 56 random bits. The plug-in always offers keys of 8 bytes. A chosen key of 32 bits never has the mark, and a drawn one that a client cuts to 32 bits matches no region, as before.

Five of MPICH's tests of remote memory pass over each route. Mercury was not run.

## Seen and left

- `restarted` at the same address, with no session there, lists nobody, even once a successor is met. An old life that has given up the address and shares its incarnation with other endpoints can still call from those.
- `replace` forgets whom a number meant, so a later `restarted` does not refuse a life that was known only at the earlier address.
- Where a name is out of date and the old session ended unseen, one restart can fail two accesses.

The first two are from reading. No existing test was changed.
All three have since been reproduced and fixed: see [restart_in_place_lists_nobody](restart_in_place_lists_nobody.md), [forgotten_life_is_not_refused](forgotten_life_is_not_refused.md)
and [waiting_access_reaches_successor](waiting_access_reaches_successor.md).

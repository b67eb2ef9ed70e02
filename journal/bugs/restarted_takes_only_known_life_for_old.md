# `restarted` at the old address takes a successor that has closed for the old life, if it knows no other

**Fixed** by [a change of the interface](../identities.md): the call now keeps such a message and fails with `ambiguous_restart`, until it is given an identity.

**How it showed.** A peer that was inserted without an incarnation dies before it has spoken. Its replacement, at the same address, hands a message over and closes. The program then calls `restarted` without an incarnation, and the message is gone.
It also goes if the old life was known, but nothing shows the address to be vacant, as when the successor's machine has gone.

**Found by** [a reviewer](review-incarnations.md), as what is left of [restarted_in_place_drops_successors_messages](restarted_in_place_drops_successors_messages.md).

**Cause.** One life has been met, and has closed. The call does not say whether that was the old one or the new.

**No protocol could have fixed it.** A second reviewer checked this. Take two runs in which the receiver inserts the address, a life X then starts there, hands a message over and closes, and the receiver says `restarted`.

1. Before X, another life ran there and died without a word. X is the successor, and its message must stay.
2. After X, another life ran there and died without a word. X is the old one, and P5 says that its message must go.

The silent life does not know the receiver, and need leave nothing on its machine, which may reboot. So the receiver and X get the same calls and packets in both runs, at the same times, and whatever the library does is wrong in one.
The test makes both runs. The silent address is the same: a successor whose machine has gone looks like an old life whose successor is cut off.

**Weighed, and not built.**

| idea | why it fails |
|---|---|
| The hello gives the life's age, and one that is younger than the `insert` is the successor. | X is as old in both runs. Any program that lists fixed addresses before its peers start would get old messages. |
| The hello says that the life has had a predecessor, from the machine's table of endpoints. | The table goes with its last process, as when the only process there dies. And that predecessor may be from an earlier job. |
| `insert` asks who is there. | The first life may start later, and inserting would cost a packet for each peer. |
| The message is kept in doubt. | Run 2 then delivers an old life's message after `restarted`. |
| `restarted` waits until somebody answers. | Nobody need ever come, in either run. |

The program can say which it is: by the incarnation of either life, given to `insert` for the old one or to `restarted` for the new one. A `Job` always does, and so does a libfabric name that holds one.
C and Python now can too.

**Test.** The scenario `restarted_takes_only_known_life_for_old` demands the refusal in both runs, and then the right result of each. So does `Replaced.TheOnlyKnownLifesMessageWaitsForTheProgramToSayWhoseItIs`.

# `restarted` refused for good a stranger that had taken the peer's old address

**How it showed.** Outside a `Job`, a peer died, and another process took its port and made contact. The program then said that the peer had restarted elsewhere, and inserted the newcomer. All of the
newcomer's operations failed with `written_off`, for ever.

**Cause.** Whoever was last met at the old address counted as the replaced life.

**Fix.** At the time of the call the two cannot be told apart: the packets are the same if the newcomer is the peer's second life, and that [must be refused](replaced_process_still_delivers.md). So an incarnation that was neither
named nor the first to be met there is only presumed to be replaced. It is refused like the others, until the program gives the address a number again, by `insert`, `replace` or `restarted`, and so says that another peer lives there.

**What cannot be told apart.** Between the two calls the newcomer's operations fail. If the peer was neither named nor ever met, the newcomer is the first to be met, and is taken for it. Naming incarnations, or `replace`, avoids that.

**Tests.** `Replaced.ANewcomerAtTheOldAddressIsTakenBackOnceThatIsListedAgain`, and `Replaced.TheFirstThatWasMetStaysRefused*` for the other direction.

**Cost.** About 40 bytes for each address that has changed hands. A program that lists the address of a second life which still runs lets it back in, [unless it had announced that life](second_life_gets_back_in.md).

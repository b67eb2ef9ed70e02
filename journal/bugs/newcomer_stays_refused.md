# A newcomer stayed refused although its address was listed again

**How it showed.** It is [restarted_bans_newcomer](restarted_bans_newcomer.md), in three more forms. The peer and the newcomer had called different endpoints. Or the newcomer was the first to be met after an announced restart,
though the program had named another incarnation. Or the program named the newcomer when its address already had a number.

**Cause.** A change of hands was seen only by an endpoint that met both. [An announcement](second_life_gets_back_in.md) counted for more than a name. And only a new number took anybody back.

**Fix.** Only [the incarnation that is meant](peer_at_reused_address_gets_back_in.md) is refused for good, and naming one that is only presumed to be replaced always takes it back.

**Tests.** `Replaced.ANewcomerIsTakenBackThough*` and `Replaced.ANewcomerInPlaceOf*`.

**Cost.** None.

# What happened

A rank's `MPI_Finalize` aborted a neighbour that had a receive posted for it, which it was going to cancel.

**Cause.** The end of a session failed every receive that named the peer.

**Fix.** For an MPI library such a receive stays posted when the peer closes in good order (`ReceiveOptions::outlasts_closing`). A crash or silence still fails it.

**Tests.** The scenario `mpi_finalize_aborts_listening_rank`; `Adoption.AReceiveCanOutlastItsPeersClosingButNotItsFailure`.

**Cost.** An erroneous program that waits for a message from a rank that has finalized now [waits for ever](mpi_receive_outlasts_finalized_rank.md), as on other transports.

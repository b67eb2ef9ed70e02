# A rank's `refresh` made the others' `save` throw `canceled`

**How it showed.** In a job without `survive`, one rank crashed and was restarted. Another learned of that from a receive, and called `refresh` and `restore`. The rest then called `save`, and got a plain `Error` that blamed that healthy rank.
They exited, and the checkpoint was lost. **Found by** a tester of what operators use, with random kills.

**Cause.** `refresh` failed only the old world. A checkpoint ended its own group of the old epoch later, by aborting it. The program's own groups were not ended at all, so a member that waited only for a rank which had refreshed waited for ever.

**Fix.** `refresh` fails every group that had a restarted rank, with `peer_restarted` and that rank's number. Calls that the refreshing rank has finished still succeed elsewhere.

**Test.** The scenario `refresh_cancels_others_save` has both cases.

**Cost.** One notice for each such group.

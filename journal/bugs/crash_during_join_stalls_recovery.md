# A crash while the table was passed on stalled the recovery

Ranks without the table answered keepalives but had no view, so they neither voted nor were suspected.

**Cause and fix.** As in [table_carrier_dies](table_carrier_dies.md). The carrier may also have held the server. So a process without a view that gets a member's report of a revoked epoch, addressed to its very incarnation, asks that member for the view.

**Tests.** The scenario `crash_during_join_stalls_recovery`, `DeathWhileJoining.ASurvivingJobFinishes...`. **Cost.** None beyond that.

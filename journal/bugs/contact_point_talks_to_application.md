# Bootstrap messages reached an application

Under mpirun a contact point's port was one that an application's endpoint had on another machine, and its receive got an `inquire` with success. A table or a member's report could likewise reach whoever had taken a dead rank's port.

**Cause.** All these endpoints had the job's key.

**Fix.** Servers, relays, monitors and a new endpoint for joining are in `kLibraryEpoch`, which has a key of its own and is silent to every other epoch.

**Tests.** The scenario `contact_point_talks_to_application`, `OtherJobs.NoMessageOfJoiningReachesAnApplicationsEndpoint`.

**Cost.** One more endpoint while a rank joins, whose sessions the collectives do not inherit. Its port makes the table of 8,000 ranks 133 KB and not 117, and `Messages.TheAddressTableOfTheLargeJobIsSmall` has the new limit.
A machine on which the port is taken still has no contact point.

These endpoints' peer numbers no longer appear in logs and traces, where `sennit explain` took them for ranks. `Explain.NamesTheRankThatCrashedInARealJob` had passed by that mistake: its "rank 0"
was the launcher. It now delays the replacement, so that a survivor does find the crash, and expects the same.

# Behind a path that drops large packets, a paused waiter's error comes after 10.2 s

**How it showed.** A host stopped receiving packets of over 300 bytes, its waiter was paused for 2 to 5 s, and the fault then became a cut of all that comes in. The errors came 10.0 to 10.3 s after the fault began. The chaos trial `dozes` showed it with both of two seeds.

**Cause.** Small answers prove life until the incoming stream has been stuck for a twentieth of the timeout, so the last proof lay up to 0.57 s inside the fault. [A pause puts the error off](own_pause_delays_error.md) to 9.75 s after the last proof, which leaves only 0.25 s.

**Fix.** If data went missing less than a sixteenth of the timeout before the last proof, and is still missing, the 9.75 s count from then. The ordinary deadline is as it was.
Dating the proof itself back would have had the receiver give up as early as the sender, which would then get a reset in place of `path_drops_data`.

**Test.** `Watch.TheBoundCountsFromWhenDataWentMissingThoughASmallAnswerFollowed`, the test after it, and the trial `dozes`.

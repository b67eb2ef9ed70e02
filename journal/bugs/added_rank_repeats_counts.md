# An added rank repeats rank 0's counts

Found by an independent test of c69290e7, made by a model. A sum of each rank's own count was too large after the job had grown.

**Cause.** An added rank goes on from a copy of rank 0's state.

**Why it stayed open at first.** No fix was possible without the program's word. `state.count += 1` on every rank gives the same values whether it drives a schedule, which an added rank must copy, or is later summed, for which it must start at 0. Resetting only what differs between ranks would miss that count, and would give a rank a `None` that its loop had long replaced. It would also reset a sum of losses and copy the count by which that is divided. A refusal cannot tell the two counts apart either, so it would have to refuse every number that a growing job changes. The guide says to keep totals.

**Fix.** `grow_to` requires `per_rank`, the names of the attributes of which an added rank keeps the first values.

**Test.** The scenario of this name.

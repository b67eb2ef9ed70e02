# `sennit top` did not see waits in `recover` and `finish`

**Found by** a model that tested a7e0636c. A recovering job showed as "1 ranks on 1 machines", and ranks in `finish` as busy.

**Cause.** A rank described only its application's domain. Between two epochs the endpoint there lists no peer, and those two calls wait for the monitor, which has another domain.

**Fix.** A rank of a surviving job names the members of the view that it entered last. While it waits for the monitors to agree, it counts as waiting for any peer.

**Test.** The scenario of this name.

# A collective that overtook a disagreement succeeded with another call's data

Found by a model that tested the collectives. Four times 1,000 added up to 2,002.

**Cause.** Calls end independently, and a signature covers only its own call. A slow custom operation delayed the comparison of the earlier call's.

**Fix.** A call succeeds only once this rank has seen the signatures of all earlier calls agree. It does not wait for their data. A hash of the earlier signatures would have needed no wait, but a signature has no bits to spare.

**Test.** The scenario of this name.

**Later.** An `exchange` was exempt, as if it depended only on its neighbours. It needs all ranks for its check of the sizes, so the exemption was deleted. The scenario is `exchange_overtakes_disagreement`.

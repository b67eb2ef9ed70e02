# A tensor-parallel layer with one output could not be restored

**Found by** a model that tried fresh loops under `survive`. Every rank died in `state.restore`, and so did a later job.

**Cause.** A new shard was copied onto a view of itself with other strides, which torch refuses.

**Fix.** It is cloned first.

**Test.** The scenario of this name.

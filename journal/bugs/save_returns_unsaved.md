# `save` returns normally for a version that it has abandoned

**How it showed.** In a job without `survive`, one thread of rank 0 watches for restarts with `refresh`, while another calls `Checkpoint::save`. Rank 1 is killed and restarted while rank 0 copies its buffers (600 MB).
`save` throws nothing and returns 0, and the next `restore` gives the step before. Without that thread the same save throws `PeerFailed`. By their source, C's `sennit_checkpoint_save` then returns `SENNIT_OK`, and Python's `save` returns too.

**Found by** a tester of the operator's tools.

**Cause.** `save` is `begin_save` and `end_save`. If the epoch changed between the two, the second gave the save up and returned 0, as for a program that has itself recovered in between.

**Fix.** A whole `save` whose second half finds nothing throws `PeerFailed` with `peer_restarted`, in C++, C and Python. It costs nothing.

**Test.** The scenario `save_returns_unsaved`.

# What happened

Two tables of a training state were filled with the same key, a dataclass with `unsafe_hash`. At the first failure the holder of the state raised `TypeError`, and the training was lost.

**Found by** [a reviewer](review-bindings.md).

**Cause.** [python_checkpoint_splits_shared_records](python_checkpoint_splits_shared_records.md) refused every reference from a key back to such a dataclass. `survive` writes the whole state only when it recovers.

**Fix.** A key may refer back to one of at most 100 parts, counted as often as they are referred to. It stays one object, and a forger's reference costs a bounded time.

**Tests.** The scenario `survive_dies_of_shared_key`; `test_a_key_may_refer_back_to_it_only_if_it_is_small` in `tests/bindings/python/values.py`, which takes over the refusal from the test before it, with a large record.

**Cost.** Each such reference is walked, by the writer and by the reader.

**What remains.** A larger record, or one in a cycle, is no plain data in that place, and needs `allow_pickle`. If two tables of a state come to share one while it trains, that shows only at a recovery, and [costs one attribute](survive_loses_state_that_cannot_be_loaded.md).

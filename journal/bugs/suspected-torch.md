# What happened

These were suspected from the source, in Python's collectives and the back end for PyTorch. Each was real, and each test fails without its fix.

| what | fix | test in `tests/bindings` |
|---|---|---|
| A wait for a collective that ran out could erase the end that another thread had seen. | Only an end is stored. | `python/collectives.py`, `test_a_wait_that_runs_out...` |
| An optimizer casts its state to the parameters' dtype as it loads, so ranks differed from the leader, and all from a run without faults. | The cast is undone. The leader loads too, for classes whose own loading loses something. | `torch/states.py`, `test_an_optimizers_state_is_not_cast...` |
| A `LambdaLR` in a list could not be pickled. | What is restored in place travels as its `state_dict` at any depth. So a model in a container must exist on every rank, as the guide always said. | `torch/states.py`, `test_schedulers_go_on...` |
| A collective that was only polled never reached its group's timeout. | A poll gives it up once it is that old. | `torch/calls.py`, `test_a_collective_that_is_only_polled...` |
| `Job.all_gather`, `Checkpoint.restore` and `survive` unpickled a peer's bytes. | Values travel in a form that holds only data (`_values.py`), unless the program gives `allow_pickle`. | `python/values.py`, `torch/states.py` |

A restricted unpickler was not used. NumPy's own reducers make arrays of pointers from given bytes, and torch 1.13's `weights_only` is a pickle too.
The cost is that instances of other classes need `allow_pickle`, and that long lists are encoded by Python code and not by C.
`test_other_objects_are_pickled` is now two tests: a named tuple is copied as before, and another object only with `allow_pickle`.

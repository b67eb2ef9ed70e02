# Suspicions about the Python package

| suspicion | verdict | test |
|---|---|---|
| A receive that is put back is counted twice. | True, and a withdrawal counted as an error too. A receive that gives its message back now takes its count back, and `Endpoint::withdraw` counts nothing. | `test_a_counter_counts_each_message_once_and_no_withdrawal` in `tests/bindings/python/cancellation.py` |
| `events()` may be watching a descriptor that `recover` closes. | True by the source: the number could then go to another file, whose reader the loop would remove. It now watches a copy of its own. | `tests/bindings/python/beside_recover.py` runs `events()` through 60 recoveries. |
| Ctrl-C in the last 100 ms of `recover` loses its report, and a repeat starts a new recovery. | True. The call now runs the handlers before it returns, and keeps the report for the next call if one raises. `refresh` and `next_event` lost their results in the same way, and keep them too. A signal in the last microseconds is like one just after the call. | `beside_recover.py` |

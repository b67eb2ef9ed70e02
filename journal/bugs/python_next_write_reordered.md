# Polling `next_write` reported writes out of order

The polling loop reported 1, 0, 2.

**Cause.** A request took a write as soon as one came, and gave it back only when it was dropped, after its successor had taken the next.

**Fix.** A request takes a write only at the moment at which it reports it.

**Tests.** The scenario `python_next_write_reordered`; `test_a_write_is_taken_only_by_the_request_that_reports_it` in `tests/bindings/python/cancellation.py`.

**Cost.** Several requests get writes in the order in which they are waited for, and not that in which they were made.

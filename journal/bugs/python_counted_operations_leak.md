# A Python program that waited on counters kept every buffer

After 1,000 finished writes of 1 MiB, all the arrays were still held.

**Cause.** Completions were taken only while somebody waited for a request.

**Fix.** A counter's wait takes them, and so does a posting call whenever the number of pending operations has doubled.

**Tests.** The scenario `python_counted_operations_leak`; `test_a_counter_counts_each_message_once_and_no_withdrawal` in `tests/bindings/python/cancellation.py`.

**Cost.** A poll of the queue after each counter's wait, and after 16, 48, 112 ... posts in a row.

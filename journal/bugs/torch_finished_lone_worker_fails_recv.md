# A worker that finished alone on its machine failed torch's `recv` from any rank

This is [torch_finished_worker_fails_recv](torch_finished_worker_fails_recv.md) where no witness is left on the worker's machine, and that page has the cause and the fix.

**Test.** The scenario `torch_finished_lone_worker_fails_recv`.

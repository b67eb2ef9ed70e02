# Under `with sennit.join()`, `sennit run` gives a bystander's status

**Found by** a model that tested the fixes of `sennit run` in ed51787c. A rank called `sys.exit(42)` inside the `with`, and the status was 1.

**Cause.** `Job.close` fails the others before the launcher has been told that this rank leaves.

**Fix.** The launcher must know before any peer can. So closing the job's endpoint or its groups tells it, in every language. The same fault showed without a `with`, for ranks that waited in a receive.

**Test.** The scenario `python_with_gives_bystanders_status`.

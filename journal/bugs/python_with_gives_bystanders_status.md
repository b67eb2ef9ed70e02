# Under `with sennit.join()`, `sennit run` gives a bystander's status

**Found by** a model that tested the fixes of `sennit run` in ed51787c. A rank called `sys.exit(42)` inside the `with`, and the status was 1.

**Cause.** `Job.close` fails the others before the launcher has been told that this rank leaves.

**Fix.** None has been tried.

**Test.** The scenario `python_with_gives_bystanders_status`.

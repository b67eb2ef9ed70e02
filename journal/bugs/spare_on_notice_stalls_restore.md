# Once a spare had left on notice, a restore from disk hung

**Found by** a model that tested d9ad337d. `restore` had not returned after 130 s.

**Cause.** A lender was given up only if it had exited or was unreachable. One that had closed in good order was asked again and again.

**Fix.** Every answer that shows the lender's process to be gone counts alike.

**Test.** The scenario `spare_on_notice_stalls_restore`.

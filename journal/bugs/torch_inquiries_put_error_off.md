# What happened

Machines were cut off one after another, 0.4 s apart. A torch `recv` from any rank failed only 12 s after the first cut, and would have waited for as long as the cuts went on.

**Cause.** A receiver [asks the job](torch_unmet_worker_fails_recv.md) whether a silent rank has finished, and held back every failure while any such inquiry was open. Each further silence opened new ones.

**Fix.** A rank's failure waits only for the inquiries that were made for that rank.

**Test.** The scenario `torch_inquiries_put_error_off`. **Cost.** None.

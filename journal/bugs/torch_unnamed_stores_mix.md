# What happened

A stranger who could reach the stores of two starting torch jobs with one key could [lead a rank of one into the other](torch_rank_led_to_other_job.md), if the stores had the same name. That was so for files of one path on two machines,
and for stores that are neither a `TCPStore` nor a `FileStore`.

**Cause.** The stores were told apart by their places, and torch's interface says nothing of where a store is.

**Fix.** At first a mark, which a stranger could still copy from [a wrapped `FileStore`](torch_wrapped_file_stores_mix.md). That page has the present design.

**Test.** The scenario `torch_unnamed_stores_mix`. **Cost.** See the other page.

# Old last words that a witness takes over push out new ones, and a job loses its checkpoint

**How it showed.** A long-lived process with the key holds the last words of 300 ranks, of jobs that ended well over a minute ago. Another job has two machines of two ranks, under `ulimit -n 1024`.
Its first machine is cut off for 4 s, and its ranks there are killed. The long-lived process ends during the cut. The second machine's ranks get `written_off`, and the checkpoint is lost.
If that process stays, or before the fix that caused it, all finish. The launcher came by `--join`: one that hosts the server has a second witness, which took the old words in the trials.

**Found by** a reviewer of the fix that caused it, who also wrote the mend. No release had it.

**Cause.** Since [last words are kept for long](proof_of_exits_expires.md), a witness may take over many old ones. It gave them the present time, and so dropped the words of a second ago as the oldest.

**Fix.** An entry that is taken over keeps its age, and is not announced again. It costs nothing.

**Test.** The scenario `inherited_words_evict_new_ones`.

# After an upgrade, what `train` had added to the state was detached from its variables

**Found by** an independent test of 7b46d8f8, made by a model. It is in a86206d6 too. `train` registered a mask unless the layer had one, made a log likewise, and kept both in variables. From a folder of c69290e7 it ended with other weights and a log that had stopped, with no fault and no error.

**Cause.** The commit is loaded before `train`, and again as its loop begins. The second load fills only objects that the commit names, and formats 1 and 2 name none that `train` has added.

**Why it stayed open at first.** Keeping all tensors of the first load would repair the mask, but not the log, which such a commit holds within its dictionary. Leaving the second load out would keep whatever `train` does before its loop, such as a trial step. Packing the loaded state again in today's format should repair both, and is the next thing to try. None was built.

**Fix.** On [the one path](../one-path.md), such a commit is loaded, packed again with the names of what the set-up has made, and loaded into those objects.

**Test.** The scenario of this name. `upgraded_folder_detaches_what_train_sets` has a folder that 9eaccee6 has gone on from.

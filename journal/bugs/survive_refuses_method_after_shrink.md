# A method that depends on the number of ranks ends a job that shrinks

**Found by** an independent test of 2399fb2c, made by a model. The bug came with that commit.

**How it showed.** `train` wrapped `optimizer.step` in each call that had more than one rank. When two ranks shrank to one, the survivor raised a `RuntimeError` that named the method.

**Cause.** After a failure, `survive` demands every method that the last call had set.

**Why it stayed open at first.** An exception for resized jobs would let [a method that is set only once](survive_refuses_method_set_once.md) go missing with no error. To undo the commit would bring back [wrong weights](../methods-of-train.md), which are worse.

**Fix.** On [the one path](../one-path.md) it is a rule that shows on the first run: methods are set before `survive`, and may ask for the number of ranks.

**Test.** The scenario of this name.

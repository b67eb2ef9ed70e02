# Torch's all-to-alls do not compare shapes between ranks

**Found by** the model that made the other calls compare shapes. A block of 2 by 3 filled one of 3 by 2, with no error.

**Cause.** Each pair of ranks may have a shape of its own, so only the dtypes and the numbers of elements are compared.

**No change was made, since gloo does the same.** Its `all_to_all_single` on PyTorch 1.13, and both of its calls on 2.13, fill the receiver's tensor with the sender's elements in order, whatever the shapes. A refusal would break programs that run on gloo.

**Test.** The scenario of this name demands gloo's results. It replaces an expected failure that demanded an error.

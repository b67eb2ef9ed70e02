# What happened

After `import sennit.torch`, TorchScript could not compile a call of `torch.autograd.backward`. And with activation checkpointing, 5 of 800 signals left a stand-in in the place of the program's handler.

**Cause.** TorchScript knows that function by its identity, and the import wraps it. A `backward` within another replaced the handlers again, and could be interrupted while it put them back.

**Fix.** The wrapper is registered as the same built-in. Only the outermost `backward` replaces the handlers.

**Test.** `Torch.WhatASignalsHandlerRaisesComesOutAsItIs`. **Cost.** None.

# `sennit run` ignored signals while the root's name did not resolve

**Found by** a model's reading of the code. With `SENNIT_INTERFACE` set, Ctrl-C did nothing for 30 s.

**Cause.** The launcher then first looked the name up after it had blocked the signals that its supervisor takes.

**Fix.** It always waits for the name before that.

**Test.** The scenario of this name.

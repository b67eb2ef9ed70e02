# `SENNIT_PORT_RANGE` and `SENNIT_KEY_FILE` were silently ignored

**Found by** a later test of the tools, made by a model. It showed as the title says.

**Cause.** Any name with a further underscore passed for another system's, as Kubernetes's `SENNIT_PORT_80_TCP` is.

**Fix.** A setting's name with exactly one more word is a near miss.

**Test.** `Settings.AnUnknownVariableIsAnErrorOnlyIfItResemblesASetting`.

**Cost.** A script's own variable of such a name must be renamed.

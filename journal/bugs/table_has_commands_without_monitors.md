# What happened

The fuzzer `formats` found an address table that did not read as it was written, after about 700,000 inputs. It could have failed any run of the CI.

**Cause.** Only the table of a surviving job has commands. The reader took them from a table that listed no monitor, and the writer then left them out. No honest server sends such a table.

**Fix.** The reader refuses it. That costs nothing.

**Test.** The input is the last of `tests/fuzz/corpus/formats`.

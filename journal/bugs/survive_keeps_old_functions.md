# A failure undid the functions that a loop had set

**Found by** a model that tried fresh loops under `survive`. A new `LambdaLR` with a `functools.partial`, a new model's hooks and a patched method all went back to the first ones, with no error.

**Cause.** A commit holds no functions, and only a scheduler's plain ones were compared.

**Fix.** `Functions` refuses a commit if those differ from the ones with which the loop began. That also refuses a method that each round sets before its use, which looks the same.

A new module with more or fewer hooks than the first [has its own page](survive_gives_new_module_old_hooks.md).

**Test.** The scenario of this name.

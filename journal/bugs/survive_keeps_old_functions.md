# A failure undid the functions that a loop had set

**Found by** a model that tried fresh loops under `survive`. A new `LambdaLR` with a `functools.partial`, a new model's hooks and a patched method all went back to the first ones, with no error.

**Cause.** A commit holds no functions, and only a scheduler's plain ones were compared.

**Fix.** `Functions` refuses a commit if those differ from the ones with which the loop began.

**Test.** The scenario of this name.

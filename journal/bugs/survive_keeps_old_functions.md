# A failure undid the functions that a loop had set

**Found by** a model that tried fresh loops under `survive`. A new `LambdaLR` with a `functools.partial`, a new model's hooks and a patched method all went back to the first ones, with no error.

**Cause.** A commit holds no functions, and only a scheduler's plain ones were compared.

**Fix.** `Functions` refuses a commit if those differ from the ones with which the loop began. That also refuses a method that each round sets before its use, which looks the same.

**What is left.** A new module that has more or fewer hooks than the first gets the first one's. Refusing that was tried, and ended loops that keep a copy of their best model.

**Test.** The scenario of this name.

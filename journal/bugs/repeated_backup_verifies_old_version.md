# A second backup by the guide's recipe gave the first

A tester, which was a model, found it.

**Cause.** `cp` nests its copy in a folder that exists.

**Fix.** The recipe has `-T`.

**Test.** The scenario of this name runs the recipe from the guide.

**Cost.** None.

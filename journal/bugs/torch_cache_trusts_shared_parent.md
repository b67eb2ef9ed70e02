# Another user could replace the folder of the compiled back end

Found by a model's review. 

**Cause.** Only the folder itself had to be private, but whoever can write to a parent can put another in its place.

**Fix.** Links are resolved, and every parent must be the user's or root's, and be closed to others or sticky. Otherwise the next folder is tried.

**Test.** The scenario of this name.

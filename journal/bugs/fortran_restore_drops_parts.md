# In Fortran, a restore on fewer ranks dropped the other parts

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** Three ranks restored what four had saved, got a wrong sum, and saved over the fourth part.

**Cause.** The module passed on only the version.

**Fix.** A restore has `part` and `inherited`, and `sennit_checkpoint_read` reads a part. In a job of another size, a restore without them fails on every rank, and so do later saves.

**Test.** `Fortran.AJobOfAnotherSizeTakesEveryPartOrNeitherRestoresNorSaves`.

**Cost.** A program whose ranks all save the same must give those arguments to change its size.

# `sennit mpirun` changed a program's own `-envlist`

**Found by** an independent test of 2a6deeeb, made by a model. The bug came with 0cc0556e, and was in no release.

**How it showed.** Under MPICH, a program that was given `-envlist a.txt` or `-envnone` got other arguments, with no error.

**Cause.** To pass the job's key on, the command rewrote those flags wherever they stood. It does not know where a program's own arguments begin.

**Fix.** [That attempt](mpich_envnone_drops_key.md) was undone.

**Test.** The scenario of this name.

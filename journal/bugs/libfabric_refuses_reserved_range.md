# `fi_mr_reg` refused a reserved range, and blamed the key

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** A heap that was reserved with `PROT_NONE` gave `FI_ENOKEY`, though the provider does not demand `FI_MR_ALLOCATED`.

**Cause.** The plug-in passed the library's check of pages on, and took every refusal for that of a key.

**Fix.** That of [the put of constants](mpi_put_of_constant_data_hangs.md). A region of several ranges cannot be sparse, and is refused with `FI_EINVAL`.

**Test.** `Manual.ARegionNeedsItsPagesOnlyWhenTheyAreAccessed`.

# Under ULFM, a small `MPI_Allgatherv` succeeded without its data

**Found by** a model that tested 70c993dd.

**How it shows.** One of four ranks is killed during the call. Two others get `MPI_SUCCESS` with their buffers untouched, in five of five jobs.

**Cause.** Open MPI's `ompi_coll_base_allgatherv_intra_basic_default`, which serves small data, drops the result of its broadcast. That was read in public copies of the source, and not in 5.0.11 itself.

**Fix.** Under ULFM, `sennit mpirun` passes `--mca coll_tuned_allgatherv_algorithm 2`, and all survivors get errors. Its speed was not measured.

**Test.** The scenario of this name.

# What happened

Without buffered sends, the rank that had received an `MPI_Ssend` died of a segmentation fault when the sender was given up.

**Cause.** Open MPI answers with a send that has no context, and follows the context of its error entry.

**Fix.** The failure of any send of an MPI library ends the job with its reason. No other entry without a context is given to Open MPI either.

**Tests.** The scenario `mpi_ssend_answer_segfaults`.

**Cost.** Nothing.

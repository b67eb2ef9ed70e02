# Under ULFM, `MPI_Isendrecv` waited for ever for a killed rank

**Found by** a model that tested 869f71c4.

**How it showed.** The rank's failure was printed, and `MPI_Wait` did not return.

**Cause.** Open MPI makes the call of two inner requests. It never asks whether their peers have failed, and it overwrites their errors with success.

**Fix.** Under ULFM the plug-in asks while they are pending, and passes the first error on to the communicator's handler. A receive from any rank goes on waiting.

**Test.** The scenario of this name.

# An empty datatype in one MPI collective spoils the next

**Found by** an independent test of 129bbd71, made by a model, as a hang of `MPI_Bcast` on all three MPIs. It shows at a86206d6 too.

**How it shows.** Some ranks name no data by one element of a datatype of size 0, and others by the count 0. The standard allows that. Four ranks on two hosts then made the same call with one number.
Either the root or all others had the empty element. The table has the worse result of the two.

| call | Open MPI 4.1.4 | Open MPI 5.0.11 | MPICH |
|---|---|---|---|
| `MPI_Bcast` | wrong data or a hang | wrong data | right in this trial |
| `MPI_Ibcast` | wrong data or a hang | a hang | an error |
| `MPI_Gather` | wrong data | a hang | wrong data |
| `MPI_Scatter` | wrong data | wrong data | an error |
| `MPI_Allgather` | an error | a hang | an error |
| `MPI_Gatherv`, `MPI_Scatterv` | wrong data | right | wrong data |
| `MPI_Allgatherv` | a hang | wrong data | an error |

Each of these calls that failed also failed without Sennit, over Open MPI's `btl/tcp` or libfabric's `tcp`. The test's own broadcasts were right once its case without data was left out.

**Cause.** The calls decide by the count, and not by the bytes, whether there is anything to do. One rank returns at once, while another sends or awaits an empty message. That is then matched in the next collective.

**State.** It is a fault of the MPIs, and no bug of ours. With the count 0 on all ranks the calls are right.

**A possible fix, not built.** The plug-in could replace each such call by one that gives an empty datatype the count 0. No single place serves, since the calls return before they reach a component. It would need about 20 calls with their nonblocking and persistent forms, in three ABIs, and each must know on which ranks its datatypes may be looked at.

**Test.** This is [a limit](../limits.md), and the scenario of this name tests what is safe.

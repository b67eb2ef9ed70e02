# Open MPI 4's `osc/rdma` put data into the wrong rank's window

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** With ranks placed 3, 3 and 1, values for rank 5 landed at rank 0.

**Cause.** It is a fault of Open MPI 4.1.4, which the plug-in neither repaired nor refused.

**Still open.** An attempt replaced the accesses in that component's table by a refusal when `btl/ofi` opened its endpoint. The wrong puts went through all the same, and the reason was not found.
Next, try that in `repair` in `layer.cpp`, which runs as a domain opens.

**Test.** The scenario of this name is an expected failure.

# Open MPI 4's `osc/rdma` put data into the wrong rank's window

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** With ranks placed 3, 3 and 1, values for rank 5 landed at rank 0.

**Cause.** The component spreads its directory of ranks over the hosts by one formula and reads it by another. They agree if the number of hosts divides that of the ranks.

**Fix.** The plug-in wraps the component's call that makes a window, and refuses other layouts, and dynamic windows across hosts, which hang. Jobs whose layout works keep running.

**Failed attempt.** A refusal in the table of accesses, installed when `btl/ofi` opened its endpoint, never took effect. The reason was not found.

**Test.** The scenario of this name.

# `sennit top` called a working rank silent

**How it showed.** A machine's first adapter died, and the job went on over its second. `sennit top` showed that machine's ranks as silent, with `sennit_rank_up 0`.
The same held for a machine that the command's own reached only by a detour, and for all others if the command's own first adapter was dead. `sennit stat` asks through `/proc`, and was not affected.

**Cause.** The command has one socket and none of the library's paths.

| option | verdict |
|---|---|
| Open a socket on each adapter, and learn the ranks' other addresses. | It would not cover detours or broken flows, and a command that starts after the fault could not learn the addresses. |
| Give the command the path layer. | That needs the job's key and its address table, and relays forward only for members. |
| Let a rank ask all machines, always. | It would [become the slowest](../top.md#how-to-reach-a-machine) of a large job. |
| **Ask by way of a local rank too, while a machine does not answer.** | Chosen. That rank has every kind of path, and a healthy job pays nothing. |

**Test.** The scenario of this name, and `Top.AsksByWayOfARankWhereItsOwnPacketsDoNotArrive`.

**Cost.** While a whole machine is stopped, one rank keeps searching for a path to it. A rank may show as silent until the search has found one.
A rank that has exited behind such a fault shows as silent, since no bounce reaches the command.

# Regions that own their memory, and memory that the CPU cannot touch

## Memory that is freed under a region

An exit destroys static objects while regions over them are still open, and peers then read or wrote freed memory. Guards end all regions once an exit is seen,
but [two kinds of exit cannot be told from a healthy program](bugs/exit_serves_freed_memory_in_calls.md).

| option | verdict |
|---|---|
| More guards. | The bug's page shows that none can be complete. |
| Only owned memory. | libfabric's clients, and programs with large arrays of their own, must lend theirs. |
| A region that shares a container with the program. | The container can still be resized under it, and C has none. |
| `Domain::allocate` beside lending, with a rule for the lender. | Chosen. Peers are shut out and the memory is freed by one destructor, in that order, so no order of destruction is wrong. |

Each such region has a mapping of its own. That costs a page at least, and gives zeroed, aligned memory that is not resident until it is used.
Python's arrays may outlive their region, so `keep_memory` shares the pages without keeping them open to peers.

## Memory that the CPU cannot touch

A mapping without rights, as a GPU's memory is, could be registered, and a peer's write then killed its owner. Registration now checks the range.

| option | verdict |
|---|---|
| Catch the signal. | The library installs no handlers. |
| Probe at each access, as a sparse region does. | It puts a system call into every remote access. |
| Probe every page at registration. | It makes a huge, untouched region resident. Used up to 64 KiB. |
| Ask for the mappings' rights, by `PROCMAP_QUERY` or, before Linux 6.11, by reading the list in /proc. | Used above 64 KiB, with a probe of both ends for a file that is too short. Without /proc [every page is touched](bugs/region_without_proc_hides_bad_page.md). |

To register and close a region took these microseconds, as the median of 2,000, in three alternating runs on a busy machine. The reading of the list was not timed.

| size | before | after |
|---|---|---|
| 4 KiB | 0.63 to 0.81 | 0.76 to 1.26 |
| 64 KiB | 0.54 to 0.78 | 1.36 to 1.38 |
| 68 KiB | 0.53 to 0.64 | 2.80 to 2.89 |
| 1 GiB | 0.51 to 0.54 | 2.81 to 2.89 |

## Device pointers in operations

A send cannot afford a system call, so it asks CUDA's driver, and only if the program has loaded one. To look for the driver once, at the start, would miss a program that imports torch after joining.
To look at every call takes the loader's lock. So a table remembers the blocks of 2 MiB in which buffers were seen while there was no driver, and only a buffer in another block looks again.

One gap is left: a block that the host frees and a driver that is loaded later takes over passes, until any new block has made the library find that driver.
All of this has run against a stand-in for the driver, and not on a GPU.

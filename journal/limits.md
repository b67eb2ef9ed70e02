# Twelve limits, and why no fix ends them

Ten entries of the known issues were not bugs that a developer could end. For six, two runs that need different answers look the same to any system. Four happen equally without Sennit.
An independent study of 9eaccee6, made by a model, sorted them out, and ran the four without Sennit. Each is now one sentence of the manual, and its scenario tests what is safe. Another entry may join them only with a proof that somebody else has checked.

## A second job behind a cut

A fresh machine is given `--begin`, and receives nothing. In one run no job of that name exists, and it must begin one. In another run the job exists behind a cut. Its command, its disk and its packets are the same in both, so it begins in both.
A cut can outlast any wait. [The other ways out](bugs/begin_starts_second_job_behind_cut.md) would stop correct jobs.

Only the user knows, so nothing begins without `--begin`. `begin_starts_second_job_behind_cut` starts the machine without it, and the machine joins once the cut has healed.

## Two jobs of one name

Rank 0 hears from one process with the right name, key, size and rank. That may be its own late rank, with which it must start, or a rank of the next job. Both send the same bytes.
[Comparing commands and counting launches](bugs/jobs_of_one_name_share_ranks.md) refused correct jobs.

So a name is required. `jobs_of_one_name_share_ranks` shows that two names keep the jobs apart, and that a job without one is refused.

## A message of a life that has just ended

A live sender's message must be delivered. Let the sender die just after its last packet instead: the receiver has seen the same packets, and delivers the message too. A further round trip only makes another packet the last.
Asking the sender at each match would narrow the window from 8.5 s to a round trip, [and cost one each time](bugs/old_lifes_message_arrives_after_restart.md).

Nothing is delivered after any sign of the death. `old_lifes_message_arrives_after_restart` shows that for a meeting with the successor.

## A machine whose clocks all stood still

By every clock that it has, such a machine reads the same packets at the same times as one that never stopped, which must take them. Asking the sender does not help, since the stop may follow the answer.

[A leap of the wall clock](bugs/suspended_machine_takes_old_packets.md) is enough for the packet to be refused. Without one, `stopped_clocks_hide_old_packet` shows that it is taken at most once, and that the session goes on.

## Lent memory during an exit

A library sees neither `free` nor a function's return. So a program that has freed lent memory [makes the same calls](bugs/exit_serves_freed_memory_in_calls.md) as one that still needs it served.
The stack of `main` is dead from its `return`, before any code of ours can run. Nor does any run before the youngest handlers, if the C library calls `exit` in a thread that has never called Sennit.

Regions of lent memory now close as soon as an exit is known, which ends the case of a handler that frees one and then waits. A handler that still needs a region takes it from `allocate`.
A write that such a closing refuses takes with it what is ordered after it, or a flag in another region could arrive without its data.

The study expected this to replace most of `ExitGuard`. That guess was wrong, and the guard has grown by a few lines.

- An exit handler may still wait for a receive, a send or a collective. Their buffers need the same holding and suspending as before.
- MPI allows its calls in an exit handler or a static destructor, and Open MPI 5 and MPICH keep windows and large messages in regions. `mpi_epoch_at_exit_crashes` is such a program. It has no `allocate` to turn to, so the plug-in's regions stay open, under the guard.

In `exit_serves_lent_memory`, the case `heap` shows the closing. `stack` and `libc` show that a region from `allocate` is safe in the two exits that come unannounced.

## State outside `State`

Two loops may differ only in whether a running total is printed or, at some late step, decides on the learning rate. Until then they make the same calls and have the same values, and whether a variable will ever affect the weights is undecidable.
An observer must refuse both, and so nearly every loop that logs, or neither. Only an image of the whole process avoids the question, and a replacement on another machine cannot be given one.

The study tried repeating the last committed round after a failure, and comparing the state. That caught two of three programs, and would refuse any that is not deterministic. A fresh process for each survivor gave the same wrong weights as before.
So `survive` keeps [its refusals](bugs/survive_misses_state_outside.md) of the objects whose purpose is to carry state. The scenario is `survive_misses_state_outside`.

## A small MPI send

MPI lets a standard send return once it is buffered. In the study, an `MPI_Send` of 8 bytes over TCP succeeded and was never received, on Open MPI 4.1.4 and on MPICH 5.0.2.
The plug-in could refuse injects, but two ranks that both send first would then hang, and many programs do that.

`mpi_small_send_succeeds_unreceived` shows the same over TCP, and that neither `MPI_Ssend` nor a larger send succeeds on Sennit.

## An early address of an MPICH call

MPICH's own `MPI_Isendrecv_replace` and `MPI_Dist_graph_create` are wrong on any provider. Over libfabric's `tcp`, the study got 104, 105, 29285 and 0 from the first, in place of 102 to 105. [The second](bugs/mpich_graph_gets_wrong_edges.md) failed there in 5 of 8 runs.
The plug-in replaces both as `MPI_Init` loads it. An address that the program has by then is a number in its memory, which nothing can find.

A static MPICH cannot be repaired either, but can be recognised, and is now refused as a static Open MPI is. That also stops its programs that make neither call.
`static_mpich_is_refused` has a stand-in for it, and no real one was run. `mpich_early_address_misses_repair` shows the wrong data over TCP, and the right data through a later address.

## An empty datatype in MPI

The MPIs decide by the count, and not by the bytes, whether a collective has anything to do. So one rank returns at once, and another's empty message is matched in the next collective.
[Each call that failed](bugs/mpi_empty_datatype_spoils_next_collective.md) failed over TCP too. The call returns before it reaches the plug-in, and empty datatypes are legal, so no place exists for a refusal.

`mpi_empty_datatype_spoils_next_collective` shows the wrong data over TCP, and the right data with the count 0.

## What gfortran hides

gfortran 12.2 gives a program's own procedure a copy of a component such as `cells%vx`, even for an `asynchronous` dummy. The descriptor is that of a plain array, so a receive that outlasts the procedure fills a freed copy. No library is needed to see the copy.

[Two related faults](bugs/fortran_hides_what_argument_is.md) could be ended.

- A section of an array of `character(len=:)` arrives with the start of the whole array. We printed the descriptors of twelve whole arrays and sections, of deferred and of fixed length. Each wrong one equals a right one, so all arrays of text are refused.
  No later gfortran was tried, so the refusal holds for all of them.
- A polymorphic scalar now moves whole, through a third specific procedure. gfortran accepts that only where the `type(*)` one can be given more `class(*)` arguments than it. That fails for a gather, which refuses derived types of two sizes instead,
  and for a read or write with a `section`, which does likewise.

`fortran_hides_what_argument_is` shows the copy, the refusal and the whole scalar.

## A stale disk of an earlier release

A job of formats 1 to 3 on two machines leaves every part on each disk, and nothing that counts the disks. A later job goes on without one of them. That disk then has the same bytes as a shared folder, or a lone machine's, whose version is the latest.
A job that has only this disk must restore in the second case, since what users have stored must open, and so restores in both. It is refused where it can see a difference: if no more than half of its disks have the files. `old_version_needs_most_disks` shows both.

## A folder that the job has not named

A machine leaves on notice before any member has made a checkpoint with some folder. Until then the job has made the same calls as one that will never use it, whose leaver must succeed. The files cannot be searched for, since any folder of the disk may hold another job's.
A later restore without them is an error, since it finds no version, too few disks or a lost part. `job_without_disks_finds_nothing_saved` and `untold_name_passes_for_new` show that. Only `may_start_fresh` or `may_lack_disks` lets it go on.

## The check of these proofs

The last two were added later. Each was written by one model, whose argument a second model has checked. The rest of this section concerns the first ten.

A second model, which had written none of them, checked all ten. No person has. It found each limit in one sentence of the manual, on the page of the call or option concerned. It reran only the scenarios of lent memory and of gfortran.

The first four are right as they stand: each gives two runs that look the same and need different answers. That of the small send is right too. The other five hold, with these objections.

| limit | objection |
|---|---|
| Lent memory | It is proved for freed memory. A region on the stack of `main` could be recognised and refused as it opens, but most such programs are correct. So that half is a choice. |
| State outside `State` | Undecidability rules out an exact check, and not a cautious one, so the argument rests on the loops that a cautious one would refuse. A process's image can be moved to another machine, as CRIU does. But its sockets and its rank would have to be made anew, so that would be another product. |
| An early address | "Nothing can find" the number, but the code at that address could be overwritten, or the plug-in preloaded. It is a limit only because the same happens without Sennit. |
| An empty datatype | "No place exists" is too strong, since its own page describes a fix by replacing about 20 calls. It too is a limit only because the same happens without Sennit. |
| What gfortran hides | The copy is shown without any library. The second model also saw the wrong start of a text's section through six kinds of dummy. But a polymorphic scalar with a `section` was no limit, and is now refused. |

# The proof of exits is kept on disk

## The problem

A minority may go on only if it knows the latest view of every absent rank. That was kept in the memory of the job's processes on the rank's machine. Once those were gone the machine
turned packets away, the minority gave up, and [the checkpoint went with it](bugs/proof_ends_with_join_timeout.md).

Two things were wrong. A rank that could not tell threw away the only copies, and the proof lived no longer than a launcher.

## Waiting

Missing words no longer count as having been overtaken. The leader asks for them again and again, in a batch of their own, so that they do not crowd out members that it has yet to ask.

The cost is real: a rank that comes back after its job has finished without it, and after every launcher has gone, now waits until its `timeout`. It says what it waits for, and any launch of the job on the
other machines ends the wait. Its history is the same as that of the rank which holds the only copies.

## What to trust on a disk

| option | verdict |
|---|---|
| The launcher stays until the other machine answers. | It may never end, nor may the script that waits for it. |
| Write and sync each view before acting on it, and always trust the file. | It would also cover a loss of power. But a machine that is restored from a snapshot names an old view, and both sides go on. It puts two syncs into every recovery too. |
| Only a witness writes, once it has seen the exit. | Never stale, but it misses a launcher that is killed with its ranks. |
| **Both: the rank's own file counts on this boot, and one that is known to be final counts for good.** | Chosen. It costs one `rename` for each view, and no sync. |

So a job of two machines still does not outlive a loss of power at the first: it waits. Nothing on that disk can show that it is the latest.

The file's name is signed with its inode and time of birth, so a folder that is restored from a copy on the same boot proves nothing. The file itself at first passed if it came back under an old name, by a hard link or because its folder had been moved away and back.
A rank that finds its file moved or linked now gives it a length, through its descriptor, and only an empty file is a record. A container that starts again from a snapshot has the same kernel and the same inodes,
so the boot's id now includes the birth of /dev/shm, which a logout empties but does not make anew. What would still pass is a file system that is rolled back beneath a system that keeps running.
A second copy in memory would refuse that, but would have to stay for good, or else be lost at every logout.
A vacant port alone is no proof for a file, since two network namespaces may share a folder and an address. So the rank holds a lock on it.
A forked child at first inherited that lock, and so hid its parent's exit.

A rank that cannot make a file goes on without. One that could neither rename nor remove its file at first left the job, so a read-only disk and one kill made two failures. It now voids the file by a mark in /dev/shm,
and a reader trusts only a file that it can rename. A reader with another /dev/shm cannot see that mark, and so trusts no such file.

The second copy in memory was chosen later, since a rollback could let two sides go on, while a lost copy only makes a minority wait. It is an empty file, which goes when the record is final.
It made the file's length, the count of its links and the void mark needless, and they are gone. Its cost is that a logout which empties /dev/shm loses the proof for ranks that were killed together with their launcher.

## A crowded folder

Each rank at first listed its job's folder into a vector of paths. All scenarios had one job name, and had left 7,291 records there, of addresses that were gone. That list took 4.5 MiB in every rank,
so `rank_of_65536_takes_16_mib` began to fail, with 16.3 MiB, on code that had passed it four times. The folder is now read as a stream, and beside the same files the rank takes 11.8 MiB.
The first guesses were wrong: an idle machine made no difference, and nor did reserving the address table's vector. Each scenario now has a folder of its own, so that none depends on earlier runs.

## Tests

The scenarios `job/recovery/proof` cover a launcher that has given up, one that is killed, and an intact, empty and old disk after the first machine went on alone. A real reboot has not been tried.
The simulator's check of progress now excuses a waiting rank only if the rest of its view are no quorum and a dead member's words are really lost.

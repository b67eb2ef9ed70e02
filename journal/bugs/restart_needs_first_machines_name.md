# No rank could be restarted once the first machine's name was gone

Each new process waited for the root's name to resolve, though its job was next door.

**Cause.** Resolving the name came before everything else.

**Fix.** Under `sennit run` a rank leaves a `RankRecord` with the root's address, the job's identity and some members, and its restart goes straight to them. Without a record, a process with `survive` listens at its
machine's contact point while the name does not resolve, and starts over if it does.

**Test.** The scenario `restart_needs_first_machines_name`. **Cost.** Ranks inherit one descriptor, and write a page at each change of view. With `survive`, one more look-up of the name.
Without a record or a name, a machine with several networks needs `SENNIT_INTERFACE`.

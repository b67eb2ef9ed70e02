# What happened

An exit handler slept for 7 s, and then waited for a flag which said that a peer's write had landed. The flag came, and the data was not there. It was the same with a fenced message as the flag.

**Cause.** A [suspended domain](slow_exit_serves_freed_memory.md) refused the write, and took what followed once the program was back. Until then only a mistake of the program could make a write fail in a session that went on.

**Fix.** The write is treated as [one that was withdrawn](exit_loses_inject_behind_write.md). The target refuses the session's later writes and atomics too, and answers all of them with `canceled`. After that answer a fence [fails](fence_loses_exiting_peers_inject.md),
also one that is posted later.

**Test.** The scenario `slow_exit_takes_flag_without_data`.

**Cost.** A peer whose write was refused can write no more in that session, even when the program is back.
An answer may have the code `canceled`.

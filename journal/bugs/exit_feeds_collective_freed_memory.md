# What happened

A rank exited with an all-reduce under way. Its arrays were destroyed, and while a handler ran, another rank's call succeeded with a wrong sum.

**Cause and fix.** As in [exit_handlers_free_served_memory](exit_handlers_free_served_memory.md). The transfers of collectives count as the program's memory.

**Test.** The scenario `exit_feeds_collective_freed_memory`. **Cost.** The other ranks' calls wait for the handlers.

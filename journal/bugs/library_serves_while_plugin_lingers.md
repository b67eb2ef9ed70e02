# What happened

A process had endpoints of both the library and the libfabric plug-in. While the plug-in lingered at exit, the library's served freed regions.

**Cause.** The plug-in has its own copy of the library, and lingers when libfabric is finalized, which is before the other copy's last handler.

**Fix.** If it has endpoints left open, the plug-in first calls `sennit_disown_at_exit`, where the process has that symbol.

**Test.** The scenario `library_serves_while_plugin_lingers`, in both orders of linking.

**Cost.** One more exported function. In such a process, a library that is finalized after libfabric can still make collectives, but gets no more completions on the program's endpoints.

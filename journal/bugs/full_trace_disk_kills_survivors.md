# A full disk under `SENNIT_TRACE` ended every survivor in `recover`

**How it showed.** The disk with the trace filled up, and one rank crashed. `recover` threw `bad_setting` on all the others, no replacement could start, and the checkpoint was lost. **Found by** a tester of what operators use.

**Cause.** A short write left the file without its closing text. Every later endpoint then took it for something other than a trace, and a recovery opens endpoints.

**Fix.** A write that does not fit is taken back. A trace is known by its beginning, and the next writer cuts off an event that a killed one left half written. Once a process has opened its trace, a later endpoint that cannot
says so and goes without. A write past `ulimit -f` fails, and raises no signal.

**Tests.** The scenario `full_trace_disk_kills_survivors`, `Trace.MendsWhatAKilledWriterLeft` and `Trace.AFileThatGoesBadFailsNoLaterEndpoint`.

**Cost.** None.

# One client that read no answers filled the memory of `sennit top --listen`

**Found by** an independent test of c69290e7, made by a model. It grew from 10 to 489 MiB in 6 s. It also kept any number of connections, and a job's name in Latin-1 made its page invalid.

**Cause.** libevent goes on reading while an answer waits, and counts no clients.

**Fix.** All that a stranger can make the listener keep has a cap: it reads 32 KiB ahead, and the oldest of 64 clients makes way. Every label goes through `valid_utf8`.

**Test.** The scenario `top_listener_grows_without_bound`.

# Handing copies over before a rank leaves

Nobody may leave with a copy that the job still needs. Only a save after `should_resize` used to see to that. The options were reasoned about, and not measured.

| option | verdict |
|---|---|
| A collective repair in `resize` | It cannot run while `recover` waits. |
| A hidden epoch for that repair | Programs would see their epochs jump. |
| **The leaver sends its copies to the monitors of ranks that stay** | Chosen. It serves both places, and the receivers' programs take no part. |

The receiver also votes for the leaver, which may have been alone in committing a version.
The first fix let ranks leave without moving anything, so that those with last copies were killed. One such case remains: if the last ranks get notice too and nothing is flushed, every vacant place must be filled before they are taken away.

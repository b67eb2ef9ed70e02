# Spares that left on notice took the only durable version

**Found by** an independent test of a86206d6, made by a model. A job had restored from its spares' disks, and had not written yet. The spares left on notice, and the next job got `data_lost`.

**Cause and fix.** A spare with notice exited at once. It now first [passes on](team_on_notice_takes_its_disk.md) the folders that the job has asked it about.

**Test.** The scenario of this name.

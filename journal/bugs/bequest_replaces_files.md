# A holder of the key could replace a checkpoint's files

**Found by** the model that wrote 2429bcc2, from the code.

**Cause.** An heir renamed whatever it was sent into its place. It also took any folder with a checkpoint's name, even one outside the named folder, where links are followed.

**Fix.** It keeps a file that it has, and takes only folders that a job would use below the named one.

**What remains.** A leaver must be able to bring a later version, which replaces the earlier ones, and to name a folder that a spare has never heard of. So any holder of the key can. It could as well join the job and save. No scenario shows this, since every leaver does the same.

**Cost.** None.

**Test.** `OnDisk.ABequestReplacesNoFileAndStaysBelowTheNamedFolder`.

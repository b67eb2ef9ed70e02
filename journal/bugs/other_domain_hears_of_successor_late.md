# Another domain can take an old life's message just after its successor was met

**Found by** `Replaced.OneThatHadLeftItsAddressIsRefusedElsewhereOnceItsSuccessorIsMet/udp`, which failed once under the address sanitizer on overloaded cores.

**How it showed.** One domain met the successor of a peer whose restart was only suspected. The old life then sent to a second domain of the same process, with which it had a session, and that send succeeded.

**Cause,** by reading. `Progress::pass` looks at `unannounced_replacements` and then reads its sockets. A thread that loses its core between the two takes packets that were sent after the count rose.

**Fix.** The messenger looks at the count before it uses any record, or gives a place for more of its payload. If the count has changed, the endpoint aborts its sessions with replaced incarnations, and the record is dropped if its own was one.
An abort only leaves a note, so no session ends within a transport's call. It costs one load and one comparison for each record.

**Rejected.** An independent study of 9eaccee6, made by a model, proposed to look after each read in every transport. Shared memory has no single read, and every transport would have needed a way to leave packets untaken.

**Test.** `Replacements.AnotherDomainTakesNothingThatTheOldLifeSent*` holds a pass at that instruction by an alarm, while the successor is met and the old life sends.

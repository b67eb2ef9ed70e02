# Another domain can take an old life's message just after its successor was met

**Found by** `Replaced.OneThatHadLeftItsAddressIsRefusedElsewhereOnceItsSuccessorIsMet/udp`, which failed once under the address sanitizer on overloaded cores. The bug is open.

**How it showed.** One domain met the successor of a peer whose restart was only suspected. The old life then sent to a second domain of the same process, with which it had a session, and that send succeeded.

**Cause,** by reading. `Progress::pass` looks at `unannounced_replacements` and then reads its sockets. A thread that loses its core between the two takes packets that were sent after the count rose.

**Why it stays.** The count would have to be looked at after each read and before its packets are used, in every transport, and sessions would then end amid a transport's own call. That was not built.

**Test.** The test above is right, and stays as it is. It passed 640 times on two crowded cores, so no expected failure can show the bug without stopping the thread at that instruction.

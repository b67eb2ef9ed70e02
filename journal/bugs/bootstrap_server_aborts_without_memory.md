# The bootstrap server's thread aborted the process without memory

**Cause.** Nothing caught `std::bad_alloc` there. A mailbox could also lose a transfer, and its buffer, between its containers.

**Fix.** The thread pauses and goes on, and reopens its endpoint if that has closed. Askers repeat their requests, and `refresh` fails after 10 s without an answer. A transfer moves between lists without allocating.

Catching alone was not enough: the test then found the server deaf for good, with its endpoint closed.

**Test.** `OutOfMemory.TheBootstrapServerGoesOnServing`. **Cost.** None.

# Requests, and buffers that are gone

**The problem.** C++ had no handle for an operation, so users counted completions by hand. The queue is the fast path, and had
to stay as fast.

**How a completion finds its request.**

- *A wrapper over the queue*, with the request as the context. It needs nothing from the library, but it takes the queue over:
  a library and its application could not share an endpoint, and each wait would have to hand other threads' completions on.
- *A new field in each operation.* It is clean, but it grows every send and receive record, and adds a store and a branch.
- *A reserved counter.* The reporting code already tests for a counter. A request is posted with a reserved address in that
  field and its own state as the context. Operations without a counter take the same branches as before. We chose this.

**What destroying a pending request does.** MPI lets the operation go on. In C++ that turns an exception or an early return
into a send from freed memory that reports success. So the destructor cancels an unmatched receive and otherwise waits, as
`std::jthread` does. The price is that a send whose receive never comes blocks there while its peer lives; `detach` opts out.

**Who resumes a coroutine.** Resuming from the completion would run application code on the progress thread, under the domain's
lock. Instead a finished request moves its coroutines to a queue of the thread that suspended them, and that thread resumes
them. There is no loop object to pass around, and any coroutine type works.

**Temporaries.** `send(peer, tag, std::vector<int>(n))` compiled and delivered garbage. The buffer types now refuse a range that
owns its values and is not an lvalue. Our first version also broke two of our own tests, which rightly passed a temporary with
`.copy = true`. That is a run-time flag, so the overload for temporaries takes the same options with a `consteval` flag that
compiles only as `true`. A span made by hand from a temporary still compiles; no type can see that.

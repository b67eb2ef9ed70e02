# Working by the burst

**The problem.** Through buffers far larger than the cache, transfers of 16 MiB had 0.66 of the best rival's speed as sends, 0.68 as writes, and 0.19 as reads (`bench/run bulk`).
A profile showed two causes. A read's reply was allocated and then copied a byte at a time, because g++ 12 makes such a loop of `std::ranges::copy` from a span to a pointer.
And each of a burst's 44 packets went through all the steps that only its first and last need.

## What was built

**Trains.** Nearly all of a burst is full packets whose headers differ only in the offset. The sender writes such a *train* in one loop, and tells loss detection once. The receiver takes the
first packet by the general path, which judges its age and its place. It then only compares each following header with the one that it expects, verifies the checksum and copies,
and updates the session once. Anything unexpected ends the train and goes the general way. The packets are the same as before. Encrypted packets and those in envelopes still go one by one.

**A read's reply** must be kept until it is acknowledged, since a retransmission with newer bytes would break the order of reads. There were three options.

1. No copy, reading the region again. It is unsafe, and was not built.
2. `memcpy` into a block from a pool, and packets built from there. The first copy took 28% of the sender's time and the second 9%, where a send's only copy takes 27%.
3. The block holds the finished train, and the kernel reads it from there. A retransmission finds the bytes between the headers. **This was chosen.**

The pool keeps at most 32 blocks, which is 2 MiB, and only in a process that has served long reads.

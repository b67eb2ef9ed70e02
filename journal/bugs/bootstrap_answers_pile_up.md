# The bootstrap server kept every answer that was not received

A holder of the key made `sennit run` grow by 29 KB for each request.

**Cause.** Answers went to any address that a request named, without a limit, and each address stayed listed.

**Fix.** `Mailbox::answer` keeps four for an address and then forgets the address. A server takes no more requests while it owes 16 MB. Ranks, sizes, counts, epochs and codes are checked in requests,
referrals, notices and the answer to `refresh`; a refusal is never `ok`, and its text is printable. A relay keeps at most one entry for each rank of the job.

**Test.** The scenario `bootstrap_answers_pile_up`, **which was replaced**: it speaks the new format in the library's epoch, demands that its request draws a refusal, and has two more attacks, with many deaf endpoints and
with absent ones. The limit is the same. The launcher grows by 0, 1 and 42 MB.

**Cost.** A holder of the key can stall the server by leaving answers unreceived at many addresses. `unreceived_answers_stall_launcher` is the expected failure. Dropping answers in place of waiting would also drop the tables of a large job, and such a holder can end a job's start with one request anyway.

**Absent endpoints (K28).** An endpoint keeps a little for each address that it has tried, so such requests could once grow the launcher without a bound. Since af12b273 a server answers only the senders of requests once 4,096 answers, and two for each rank, have failed to arrive. The note that the growth may have no bound is older than that commit. The bound is known from the code, and no test runs long enough to reach it.

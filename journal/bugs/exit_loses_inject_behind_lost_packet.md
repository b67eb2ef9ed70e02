# What happened

**Open.** A process exits without having waited for a send, and a packet of that send must be sent again. The session then ends, and the injects behind it are lost. Their receiver gets an error.
So it is behind a remote write that has not left whole.

**Cause.** The stream holds no copy of a payload, and cannot go on past a hole.

**Attempts.** [Withdrawing the send](exit_loses_inject_behind_send.md) covers all bytes that are not yet in the stream. Two ways to cover the rest were weighed and not built, since each can give a wrong answer.
A copy at the start of the exit comes after the locals of `main` have been freed. Zeros in place of the bytes would complete the receive before a withdrawal behind them arrives.

**Left to try.** A kind of packet that marks a range of the stream as void, which the reassembly would pass on as `TransportClient::payload_lost`.

**Test.** `tests/bugs/exit_loses_inject_behind_lost_packet`.

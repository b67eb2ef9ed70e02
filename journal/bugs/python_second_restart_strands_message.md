# After two restarts, a confirmed message no longer belonged to its sender's number

Found by a model that tested 44284f20. A message landed in a Python receive, its sender restarted at a new port twice, and the receive was closed. No receive from that number got the message.

**Cause.** `Stack` kept only a number's last former address, so `put_back` followed one move.

**Fix.** It keeps all the addresses of an unbroken run of restarts. A removal or a replacement ends the run.

**Test.** `test_a_confirmed_message_follows_its_senders_number_through_many_restarts`.

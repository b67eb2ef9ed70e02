# On a long round trip, a loop of timed receives never got a held message

Found by a model that tested 5f690077. With a round trip of 200 ms, 132 polls in 20 s got nothing. A loop that dropped or closed its request starved on any round trip, and so did one that cancels receives in C++.

**Cause.** A held message needs a round of matching. A candidate that came after its receive was withdrawn was forgotten, and the next receive began anew.
[The earlier fix](python_short_polls_starve.md) kept a receive posted for up to 100 ms more.

**Fix.** The receiver remembers such a candidate, and the next receive that asks for no more tags takes it without a round. The wire is unchanged.
That alone did not pass the original case. The message landed for a cancelled task and was put back, and then waited behind the peeks that the cancellations had left posted.
So a message that is put back now also goes at once to a posted receive or peek that asks for no more tags, as it did to a new one.
Keeping the withdrawn receive posted until the answer was rejected, since sends would succeed that no receive of the program has matched.

**Tests.** The scenario of this name, `Backpressure.ReceivesThatAreEachWithdrawnWithinARoundTripGetHeldMessagesInOrder`, and `held_poll.py drop`. The fuzzers of matching check the order.

**Limit.** The latest 64 candidates of each sender are remembered.

# What happened

A rank injected a message and exited, with a handler that slept for 9 s. Its peer wrote to it after 6 s, posted a fence, and then received the inject. That never came, and both ranks ended with status 0.

**Cause.** A [suspended domain](slow_exit_serves_freed_memory.md) refused the write, and [the fence behind it ended the session](slow_exit_takes_flag_without_data.md). With the session went the inject that was waiting for its receive.

**Fix.** The session goes on. The fence fails as `canceled`, and so does all that is posted to that peer after it, until the session ends. The peer is watched meanwhile, so that its death still ends the session.
Only an endpoint that is itself closing still ends the session at such a fence. It takes no more messages.

**Test.** The scenario `fence_loses_exiting_peers_inject`.

**Cost.** After such a fence nothing more can be sent to the exiting process. A handler that waits for a message of that peer is not told so until the peer closes. Each post looks whether a set is empty.

**Rejected.** To end the session, and keep the messages that have arrived whole, would still lose those that were held at their sender. To let the fence wait for the end of the exit would deadlock with a handler that waits for it.

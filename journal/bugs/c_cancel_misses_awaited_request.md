# C: a request could not be cancelled while another thread waited for a list

**How it showed.** A thread was in `sennit_request_wait_any` or `sennit_request_wait_all`. Another cancelled its unmatched receive, was told that it had matched, and the wait went on for ever. **Found by** a tester of the clients.

**Cause.** The wait moved each request out of its handle for as long as it lasted.

**Fix.** It takes second handles.

**Test.** The scenario `c_cancel_misses_awaited_request`.

**Cost.** A counted reference for each request of the list.

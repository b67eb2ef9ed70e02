# A rank's first `refresh` threw `bad_setting` while its link was down

**How it showed.** The link was down for 2 s, which must fail nothing. **Found by** a tester of what operators use.

**Cause.** The first `refresh` opens an endpoint, and only an interface that is up can be chosen.

**Fix.** It waits for the rank's interface, for at most the peer timeout.

**Test.** The scenario `refresh_fails_in_link_flap`.

**Cost.** None.

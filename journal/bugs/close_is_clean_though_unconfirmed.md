# What happened

`close` reported `clean()` although a peer that was cut off never got its last acknowledgement.

**Cause.** Only sessions that were still open at the end were counted, and the peer timeout is shorter than the linger.

**Fix.** A session that fails after closing has begun counts too, unless its peer is known to have gone.

**Tests.** The scenario `close_is_clean_though_unconfirmed`; `Adoption.APeerThatIsGivenUpDuringTheCloseIsUnconfirmed`.

**Cost.** Nothing.

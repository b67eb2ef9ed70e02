# Discarding a silent peer's message put its error off

**Found by** its own scenario, which failed once. It had been written for the suspicion K60, and its passing was wrongly taken to clear that.

**How it showed.** A Python loop polled a stopped peer, discarded a message of it, and rested for 2 s. In 12 of 40 runs the error came after 17 s, and not 8.5.

**Cause.** The discard's success ended the peer's watch, although a discard needs no live sender. The deadline then began again, probably whenever a check fell into the rest.

**Fix.** A discard leaves the watch as it is, as a peek does. All of 40 runs then got the error within 8.6 s.

**Test.** The scenario of this name.

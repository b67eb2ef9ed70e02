# A huge gap that a peer claimed overflowed the machine's debt

**Found by** the fuzz target `lanes`, after 45 s.

**How it showed.** The undefined-behaviour sanitizer reported a signed overflow in the pacer's `advance`. CI fuzzes for 30 s, so it could have failed there at random.

**Cause.** Each missing packet was added to the debt, and a holder of the key can claim to have sent up to 2^64 bytes.

**Fix.** One function adds to the debt, and keeps it within the largest window. It runs only after a loss.

**Test.** `MachinePacer.NoGapThatAPeerClaimsOverflowsTheDebt`, and the input in the target's corpus.

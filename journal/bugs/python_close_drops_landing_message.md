# What happened

A Python receive had matched, `asyncio.wait_for` cancelled it, and the program closed its endpoint. The message landed during the close, and its send succeeded, but the next receive raised `closed`.
[The recorded check found it](../checking-survive.md#a-close-during-a-cancelled-receive), and 06e6643e has it too.

**Cause.** A cancelled receive hands its message back with `put_back`, which a closing endpoint refuses.

**Fix.** The binding already kept a copy of each message that had gone back. A receive that a closed endpoint refuses now matches those copies. That also covers a message that went back before the close.
Only the open endpoint knows a message's incarnation, so no copy is given out that predates a `restarted` or `refresh` of its sender.
To abort in place of closing would have failed the send, but would have lost the program's own last sends.

**Review.** A model that had not written the fix found five faults in its first form, all after a close. With renumbered peers a message could come twice, from the wrong number, or from a replaced incarnation.
Another peer's restart could drop one, and a claim was ignored. Copies are now matched by address, and claims are kept. Random closes had lost messages in 294 of 637 rounds, and now in none of 624.
The trial `bindings` passed on the first form, with both of its failing seeds and two fresh ones.

**Test.** The scenarios `python_close_drops_landing_message` and `python_returned_messages_outlast_closing`.

# What happened

**This bug is open.** A Python receive had matched, `asyncio.wait_for` cancelled it, and the program closed its endpoint. The message landed during the close, and its send succeeded, but the next receive raised `closed`.
[The recorded check found it](../checking-survive.md#a-close-during-a-cancelled-receive), and 06e6643e has it too.

**Cause.** A cancelled receive hands its message back with `put_back`, which a closing endpoint refuses.

**A possible fix.** It has two parts, and neither has been tried. A close would cut off the messages that are landing for cancelled receives, so that their sends fail. A message that is already whole would stay for a receive on the closed endpoint.
To abort in place of closing would do the first, but would lose the program's own last sends.

**Test.** The scenario `python_close_drops_landing_message`, which is expected to fail.

# What happened

A program gathered a receive for a long message and one for a short message, with one tag. The long one arrived and was confirmed, and the gather was cancelled. The next receive got only its first bytes, and `Truncated`, though every buffer had been large enough for its own message.

**Cause.** When the first receive was withdrawn, the second moved up and cut the message short. Then it was withdrawn too, and put back only what it had.

**Fix.** When messages go back, and a receive that starts over has less room than one of them, that message is copied (`Uncut`). If such a receive gives it back in turn, the copy goes back. The copies are freed with the last of those receives.
[A later fix](python_later_short_receive_cuts_message.md) keeps them for any receive.

**Tests.** `test_and_gives_the_whole_message_back_if_it_is_cancelled_too` in `tests/bindings/python/cancellation.py`.

**Cost.** One more copy of a message that goes back while a smaller receive competes for it.

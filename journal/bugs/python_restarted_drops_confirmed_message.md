# `restarted` discarded a message whose send had succeeded

**Found by** an independent test of c69290e7, made by a model.

**How it showed.** A Python receive matched and was given up. Its sender restarted, and after `restarted` no receive got the message.

**Cause.** Messages that had been put back were fenced off with the old incarnation, although they had been delivered while it lived.

**Fix.** That fence is gone. Such a message follows its sender's number if the restart is at another address.

**Test.** `PutBack.EveryMessageOutlivesTheApplicationsWordThatItsSenderHasRestarted` and `PutBackUnderANumber.AnOldIncarnationsMessagesFollowItsNumberToTheNewAddress`. They replace tests that asserted the drop.

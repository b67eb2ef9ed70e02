# What happened

A lost reply to a read was sent again from a region that the owner's exit had freed, and the read succeeded.

**Cause.** The transport borrowed the region's bytes for retransmissions.

**Fix.** It copies a reply as it takes it, which [the order of reads](reads_take_effect_out_of_order.md) needs too.

**Test.** The scenario `reply_resent_after_exit`.

**Cost.** That copy.

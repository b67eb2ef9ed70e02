# What happened

While a machine's first rank was paused, its other ranks learned of a failure only after 11.5 s.

**Cause.** News entered a machine only through its head.

**Fix.** The second member that other machines watch is sent the news too (`Membership::links`).

**Test.** The scenario `paused_head_holds_news_back`: 8.1 s.

**Cost.** Half as many reports again between machines while there is news.

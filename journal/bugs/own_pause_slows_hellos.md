# After its own pause, a process repeats its hello too seldom to use a lull

**How it showed.** `sennit sim faults --seed 52331628`. A first hello was lost, and its sender was paused for 4.3 s. In the 2 s before a cut it sent only five more, which a link with 30% loss all spoiled,
although the peer responded to a dozen path trials. The peer was given up 3.4 s into the cut.

**Cause.** The hello had been unanswered for seconds, which passes for a sign of busy machines and slows all retries to about 0.5 s. A response on the present path ended the search, and told reliability nothing.

**Fix.** Once a search hurries, such a response makes reliability probe at once, unless the peer is a hub that is behind.

**Test.** `Faults.APeerThatRespondsToATrialAfterOurPauseIsAskedAtOnce`.

**Cost.** One probe for each such response. Twelve simulated overloads of gathers, all-to-alls and hubs still have no failure.

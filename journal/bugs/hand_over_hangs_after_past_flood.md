# `hand_over` hung after a flood that was long over

**Found by** an independent test of c69290e7, made by a model.

**How it showed.** After 30 early messages had all been received, an inject of 100 bytes was never adopted.

**Cause.** The advice to send only headers had outlasted the shortage, and only a message that has come with its bytes can be adopted.

**Fix.** Injects and buffered sends bring their bytes whatever the advice. Lifting the advice sooner would have left a race of a round trip.

**Test.** The scenario of this name.

**Cost.** While a receiver has no room, the bytes of injects travel twice. An inject that arrives during a shortage is still not adopted later.

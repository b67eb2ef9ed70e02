# Ports with last words made a wide enough range seem full

**Found by** an independent test of c69290e7, made by a model.

**How it showed.** Beside a long job, the fourth to sixth short job of 16 ranks found every port of 100 in use.

**Cause.** An endpoint kept each port with last words bound while it drew again, until its neighbours found none.

**Fix.** It frees such a port before it draws again, and draws at most as often as the range has ports.

**Test.** The scenario of this name.

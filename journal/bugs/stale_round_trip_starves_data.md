# After an outage, lost data waits for a timer of many seconds

**How it showed.** Three of 200,000 fault seeds with hubs ended a session with a live peer by `path_drops_data`, under 15 to 30% loss: 1052050426, 1052089832 and 1052142316 at 9e92177.

**Cause.** Their probe timeouts were 2 to 14 s, on a network with a round trip of 1 ms. Each answer that comes seconds late, as replayed packets do in an outage, raises the smoothed round trip by up to three eighths,
and each quick one lowers it by only an eighth. The reordering window grows with it. So only keepalives repaired lost data, and those are rare where either side is a hub.

**Fix.** The probe timeout is at most 0.5 s longer than two of the shortest round trips. Once data has been stuck for a second, an answer that takes under a quarter of the estimate replaces it.

**Test.** `Silences.PacketsThatWereHeldUpForSecondsDoNotSlowLaterRepairs`. The three seeds pass with this fix alone; later changes have given them other courses.

**Cost.** None was seen in twelve simulated overloads of gathers, all-to-alls and hubs.

**Attempts that failed.** Letting the rate contract admit probes sooner as the data's deadline nears changed nothing, since the timer was not due. A cap of 0.5 s whatever the network failed more sends at a round trip of 0.5 s with 30% loss.

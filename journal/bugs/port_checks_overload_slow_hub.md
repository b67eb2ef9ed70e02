# The checks of ports used up a slow hub's reserve

**How it showed.** A simulated hub takes 150 µs for a packet, and waits for 7,999 peers that wait for it. At 1% loss, seven of each machine's eight are paused for 4.9 s. On four seeds the hub then gave up 7, 25, 0 and 87 of them.
Before [the checks of ports](hub_error_is_late.md) it gave up none on three of those.

**Cause.** In a calm this hub is offered 7,700 packets a second, and can carry 6,600. So it was calm and overloaded in turn, and a pause that met the overload left too little time.

**Fix.** It went with [the fixes for overload](overload_gives_up_live_peers.md). The hub now carries a steady 4,100 packets a second, and on nine seeds nobody fails.

**Test.** The scenario `port_checks_overload_slow_hub`. With the three fixes of that page taken out, it fails: 6 waiters are given up.

**An attempt that failed.** Beginning a new calm after a process's own pause, so that those who wake do not all ask at once, gave 13, 37 and 87 on three of the seeds.

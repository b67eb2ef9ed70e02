# The checks of ports use up a slow hub's reserve

**Open.** A simulated hub takes 150 µs for a packet, and waits for 7,999 peers that wait for it. At 1% loss, seven of each machine's eight are paused for 4.9 s. On four seeds the hub then gave up 7, 25, 0 and 87 of them.
Before [the checks of ports](hub_error_is_late.md) it gave up none on three of those. Nothing is lost or wrong.

**Cause.** In a calm this hub is offered 7,700 packets a second, and can carry 6,600. So it is calm and overloaded in turn, and a pause that meets the overload leaves too little time. None of those that fail was singled out.

**Tried.** Beginning a new calm after a process's own pause, so that those who wake do not all ask at once, gave 13, 37 and 87 on three of the seeds. Undoing the checks would bring back an error after 40 s at every hub, and the 10 s come first.

**Test.** `tests/bugs/port_checks_overload_slow_hub`, an expected failure.

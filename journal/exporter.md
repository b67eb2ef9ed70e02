# An exporter that outlives jobs

`sennit top --listen` needs a running job and ends with it, so Prometheus could not be left pointing at it.

| option | why, or why not |
|---|---|
| `sennit top` waits for the next job | It follows one job, so a machine with two shows one. Every machine's copy would survey the whole job, and the survey's samples have no room for histograms. Not built. |
| ranks write files for a textfile collector | Every job would need a setting and a writable folder, and killed ranks would leave files behind. Not built. |
| **one exporter a machine asks the local processes, as `sennit stat` does** | It needs no key and no setting, sends nothing over the network, and costs a job nothing where none runs. |

An endpoint's counters end with it, and a recovery replaces the endpoints just when their failures matter. So each domain now keeps totals. The exporter adds what each process has counted since the last scan
to its job's sums, which therefore never fall. There is no label for the rank: a machine has about 130 series for each job, however many ranks it holds.

Recoveries are counted once for each rank. The job's epoch would be the plainer figure, but a waiting replacement has none, and a name that is used again starts at 0, so it is no counter. The alert divides by the processes.

The histograms are always on. Their buckets are powers of four, so that adding to one is a few instructions, with no further reading of the clock.

**A fault that only a long life shows.** The HTTP server kept a reference to each of its last 64 clients, while libevent closed their sockets. From the 65th scrape on it printed a warning for each.
The socket now closes with the reference.

It was tried with Debian's Prometheus 2.42, whose `promtool` also tests [the alert rules](../examples/prometheus/alerts.yml).

# Testing the mode that users run

**Problem.** Encryption became the default late, and the tests kept the modes in which they had been written. An independent study of 9eaccee6, made by a model, found it the least tested mode,
just before the data path was to be rewritten. Reading the tests and planting faults bore out part of that:

| at 9eaccee6 | the study said | it was |
|---|---|---|
| fault seeds | 10 to 30% encrypt | So it was. Survival, elastic and checkpoint runs below seed 1,000,000,000 never encrypted. |
| runs of scale | none encrypt | All but one did, since `ScenarioOptions` has the default settings. The plain twins were missing, and the commands of `docs/scale.md` no longer gave its figures. |
| conformance | 3 of 16 networks, none under the thread sanitizer | So it was. No test insisted on lanes. |
| chaos | plain by default | Five trials were always plain, and nine more at every even seed. The loads of `./test` all encrypted, so there the plain twin was missing. |
| benchmarks | | They had the default settings already. The commands beside the plain figures lacked `SENNIT_ENCRYPT=0`. |

## Options

| option | verdict |
|---|---|
| Raise the chance of encryption in the plans | It changes what every old seed runs, those of known bugs too. |
| A new range of seeds | There are seven kinds of range already, and each would need a copy. |
| The mode is a parameter beside the seed | Taken. The seed still draws its mode, and the parameter overrides the result. With `drawn`, 264 seeds of four kinds had the same trace hashes as at 9eaccee6. |
| A twin for every seed of the tests | All sweeps at nearly full size took 315 s of processor time, and several times that under the address sanitizer. The dearest were halved. Seeds that once failed get no twin, which would be just another random run. |

## Planted faults

Each fault was switched on in turn in one build. All touch only encrypted packets, and no plain run that was tried found any. The simulator's figures are failing seeds out of 100, from seed 1, or from the
first seed of lanes for a fault of lanes. "Before" means the old tests' modes and checks. Each cell is one run, and an empty one was not tried.

| fault | simulator: plain; before; now | conformance: `udp`; `udp_encrypted` before; now | chaos: plain load; encrypted load before; load on lanes |
|---|---|---|---|
| One bit of every 1,009th packet flips after opening. | 0; 0; **5** | missed; **10 tests**; **also all 4 on lanes** | missed; **caught**; |
| The same, only where a lane opens it. | 0; **2**; **5** | missed; **6 tests**; **also all 4 on lanes** | ; missed; **caught** |
| A wrong tag is believed. | 0; **4**; **35** | missed; missed; missed | missed; **caught**; |
| The same, only on lanes. | 0; **8**; **13** | | ; missed; **caught** |
| Every 16th large packet leaves in the clear. | 0; 0; **84** | missed; missed; **32 tests, and all 4 on lanes** | ; ; missed |
| All packets of a lane's burst have one number, which is their nonce. | 0; 0; **77** | missed; missed; missed, but 20 times as slow | ; ; caught once of twice, by `progress` |
| A replay is accepted. | 0; 0; 0, but **every twin fails** for lack of `dropped_replayed` | | ; ; **fails** likewise |
| The numbers that lanes took are not reserved against an idle spell. | 0; 0; 0 | | |

The first and second are caught by all three. The last is caught by nothing here, probably because an ACK frame follows the lanes' bursts, and reserves a higher number. The conformance suite damages no real packets, so it cannot see a check that is
skipped. Under chaos, the faults of the clear, the number and the replay met a load in which only one worker had lanes. `ignores_tags` and `lanes_repeat_a_nonce` stay as mutation tests.

**Twins alone were not enough.** The first guess was that the promises' checkers would do. But a packet that is sealed wrongly is dropped and sent again, so a leak of plaintext or a reused nonce breaks no promise of delivery.
So the simulator now has a wiretap, and encrypted conformance tests expect that no packet fails its check. The wiretap does not look inside envelopes and bundles.

**The plants found a fault in the chaos check.** The first load on lanes missed both faults of receiving lanes, although 100 MB had gone by lanes. A debugger showed that the receiver's provider had none: the second host always used `direct`,
whatever `SENNIT_PROVIDERS` said. So `lane_workers` has never received by lanes, and `EveryPromiseHoldsOverTcp` had never used TCP. The variable now counts, and that load passed over TCP. `lane_workers` keeps its plan, and its twin uses `udp` on both hosts.

## Fresh seeds

14,200 fresh encrypted seeds gave one alarm. Of those, 12,190 were of `faults`, in all seven ranges, 450 of `suspensions`, and 1,560 of the four kinds of surviving job. The alarm was the wiretap's own mistake, in seed 3000672000237.
A carrier sent a neighbour a packet that did not look sealed, just after a bundle had come over a network that damages packets. Carriers pass packets on unchecked. The wiretap now reads only what leaves a host.

## Cost

| added | seconds of processor time, on a busy machine |
|---|---|
| 16 encrypted sweeps of the simulator, 4 plain runs of scale, 2 mutation tests | about 220 |
| 6 conformance networks and 6 tests on lanes | about 80 of one slot, much of it asleep |
| 2 chaos loads | about 50 |

A twin of a network in the lab passed at 1% and at 30% loss, but took 135 s, mostly to build labs, and was left out.

Of the twelve new chaos trials only `sealed_workers` has been run. It found [a needless failure](bugs/newcomer_inherits_wait_for_vacant_address.md), which its plain twin has too.

# What became of the bugs that were known at c69290e7

A model listed 145 bugs, doubts and eased tests by reading that version's documents, journal and tests. Another compared each with today's tests and code. The classes are model-labelled.
35 are fixed, 93 are open, 10 cannot be fixed, and 7 are no bugs. A row counts as open while any part of it is, and so does an alarm that was never explained.

After "Fixed" comes the test that holds the fix. After "Open" comes the scenario that is expected to fail, or "none". What is open or impossible is among [the known issues](../docs/known-issues.md).
[The index of bugs](bugs/README.md) has those that were found later.

## Lost data

| | what it is | verdict |
|---|---|---|
| K1 | Ranks with notice wait for replacements until they are killed, and take their copies along. | **Open:** `second_notice_without_folder_outlasts_endless_wait`. Only the last ranks of a job without a folder still wait. The loss is fixed: `notice_in_endless_wait_loses_state`. |
| K2 | A small MPI send succeeds before it is received. | **Open:** `mpi_small_send_succeeds_unreceived`. |
| K3 | A job that has none of the earlier disks finds nothing saved. | [Fixed](rolls.md): `job_without_disks_finds_nothing_saved`. |
| K4 | A training that shrinks drops the lost ranks' state, and repeats or skips samples. | Fixed: `shrinking_drops_committed_state`. |
| K5 | `restarted` discards a confirmed message that Python had handed back. | Fixed: `PutBack.EveryMessageOutlivesTheApplicationsWordThatItsSenderHasRestarted`. `recover` still discards it, since nothing may cross a recovery. |
| K125 | Notices on either side of one `should_resize` lose a part. | Fixed: `notice_in_endless_wait_loses_state`. |

## Wrong answers

| | what it is | verdict |
|---|---|---|
| K6 | `survive` skips or repeats changes beside a commit. | Fixed: `survive_misses_plain_changes`. |
| K7 | `survive` does not take back what `State` lacks. | **Open:** `survive_misses_state_outside`. Modules, optimizers, scalers and generators are now refused. |
| K8 | `survive` guesses from the source whether a loop is safe. | Fixed: `common_recipes_keep_every_bit`. [The state owns the loop](owned-loop.md), and no source is read. |
| K9 | A loader draws other numbers under `survive`, with no fault. | Fixed: `survive_keeps_draws_of_skipped_batches`. A loop with loaders of its own also drew the same numbers with and without `survive`. |
| K10 | `sennit mpirun` exits with 0 after a daemon was lost. | Fixed: `mpirun_succeeds_after_lost_daemon`. |
| K11 | During an exit, peers reach freed memory. | **Open:** `exit_serves_lent_memory`. |
| K12 | Peers reach the stack of a `main` that has returned. | **Open:** `exit_serves_lent_memory`. |
| K13 | Successive jobs of one name share ranks. | **Open:** `jobs_of_one_name_share_ranks`. |
| K14 | Jobs with one key and a fixed port address each other. | Fixed: `dead_ranks_sends_reach_another_job`, `fixed_port_reaches_next_job`. |
| K15 | A write under a chosen key lands in the successor. | Fixed by [one rule](chosen-keys.md): `chosen_key_reaches_unmet_successor`. |
| K16 | A dead life's packets arrive until its death is known. | [Shown to be impossible](bugs/old_lifes_message_arrives_after_restart.md): `old_lifes_message_arrives_after_restart`. |
| K17 | An old life that was never met passes for a newcomer. | Fixed: `unmet_old_life_gets_back_in`. |
| K18 | An old packet passes for new after 78 hours, or if all clocks stood still. | [Shown to be impossible](bugs/suspended_machine_takes_old_packets.md): `stopped_clocks_hide_old_packet`. That is for stopped clocks. [The 78 hours are fixed](bugs/old_life_packet_applied.md). |
| K19 | A restarted rank gets another's old port, and its messages. | Fixed: `restarts_swap_ports_in_range`. |
| K20 | Open MPI 4's `osc rdma` puts into the wrong window. | Fixed: `open_mpi_4_osc_rdma_puts_reach_wrong_rank`. It is refused there. |
| K21 | Collectives in Python and torch ignore shapes. | Fixed: `python_sum_ignores_shapes`. |
| K22 | A thread's receive overtakes the report of a lost message. | Fixed: `python_thread_overtakes_gap`. |
| K23 | The message of a closed Python receive comes after a later one. | [Fixed](bugs/python_closed_receive_reorders_messages.md): `python_closed_receive_reorders_messages`. |
| K126 | A repeated `--begin` starts a second job of one name. | **Open:** `begin_starts_second_job_behind_cut`. Without a cut it is fixed: `begin_starts_second_job`. |
| K127 | A later Open MPI silently loses the plug-in's repairs. | Fixed: `later_open_mpi_loses_repairs`. It is refused. |
| K128 | An address's earlier holder passes for the peer, and only 1,024 old lives are refused. | Both are fixed: `restarted_keeps_earlier_holders_message` and `restart_admits_ancient_life`. |
| K129 | `restore` succeeds on ranks that get no part. | Fixed: `further_ranks_restore_nothing`. |
| K130 | An accumulate that a second computation finishes mixes two roundings. | [Fixed](accumulate.md#telling-two-computations-apart): `tally_mixes_computations`. |
| K131 | Fortran's requests use temporary copies. | **Open:** `fortran_hides_what_argument_is`. Sends are fixed: `Fortran.TheBytesThatTheCallerNamedAreMovedOrTheCallIsRefused`. |

## Security

| | what it is | verdict |
|---|---|---|
| K24 | By default, whoever reads packets can forge them. | Fixed: `dead_ranks_port_leaks_payloads`, `Delivery.EncryptionHidesThePayloadAndRejectsTampering`. [Encryption is the default](encryption-by-default.md). |
| K25 | Whoever binds a dead rank's port reads its payloads. | Fixed: `dead_ranks_port_leaks_payloads`. |
| K26 | `sennit mpirun` sends the key in the clear. | Fixed by default: `mpirun_sends_default_key`. **Open** for `SENNIT_KEY`: `mpirun_sends_chosen_key`. |
| K27 | All of a user's jobs share the key file. | **Open:** none. |
| K28 | A holder of the key grows or stalls the launcher. | **Open:** `unreceived_answers_stall_launcher`. [The growth is bounded](bugs/bootstrap_answers_pile_up.md), by a reading of the code. |
| K29 | Whoever overhears a shared `TCPStore` can mix two torch jobs. | **Open:** `torch_1_overheard_stores_mix`. With the compiled back end it is fixed: `torch_overheard_stores_mix`. |
| K30 | The surveys of `sennit top` are not encrypted. | Fixed: `Survey.ShowsNothingAndTakesNoChangeWithoutTheKey`. A replay still draws encrypted answers to the first asker. |
| K31 | Another user blocks local sessions, ports or names. | **Open:** none. |
| K32 | Holders of the key make an endpoint keep up to 1.9 GB. | **Open:** none. |
| K33 | Pickles run a key holder's code, and a raw `clone` repeats nonces. | **Open:** none. [The second is fixed](bugs/raw_clone_repeats_nonces.md). |
| K132 | Whoever can write to a checkpoint's folder can change it. | **Open:** `rewritten_part_is_restored`. Folders are now private, and another user's is refused: `OnDisk.AnotherUsersFolderIsRefused`. |

## Crashes and hangs

| | what it is | verdict |
|---|---|---|
| K34 | Without `survive`, `recover` waits for a restart that cannot come. | [Shown to be impossible](bugs/recover_hangs_under_other_launcher.md): `recover_hangs_under_other_launcher`. Under `sennit run` it is fixed: `recover_waits_for_rank_that_failed_for_good`. |
| K35 | A minority without proof of the others' exits waits for ever. | [Shown to be impossible](proof-on-disk.md): `minority_without_proof_waits`. |
| K36 | An MPI receive outlasts a finalized sender. | **Open:** `mpi_receive_outlasts_finalized_rank`. |
| K37 | A window's call in Open MPI 4 waits for a silent third rank. | **Open:** `mpi_window_call_waits_for_third_rank`. |
| K38 | A window's call in MPICH waits for a silent target. | **Open:** `mpich_window_outlasts_silent_target`. |
| K39 | A window's call in Open MPI 5 waits for a silent rank. | **Open:** `open_mpi_5_window_outlasts_silent_rank`. |
| K40 | A truncated synchronous send hangs in Open MPI 5. | **Open:** `open_mpi_5_truncated_mrecv_hangs`. It remains only for `MPI_Mrecv`. The rest is fixed: `open_mpi_5_truncated_ssend_hangs`. |
| K41 | Two threads' broadcasts deadlock in `coll/adapt`. | Fixed: `mpi_callback_deadlocks_with_threads`, `open_mpi_5_adapt_deadlocks_with_threads`. |
| K42 | In Open MPI, a cancel, an `MPI_Mrecv`, a spawn, a late session and the shrinking of an intercommunicator fail. | **Open:** `ulfm_inter_shrink_hangs`. The last two remain, as over TCP. The others are fixed: `open_mpi_4_canceled_send_crashes`, `open_mpi_4_matched_ssend_hangs`, `spawned_ranks_need_no_settings`. |
| K43 | `MPI_Wait` on a send hangs if the receive depends on it. | **Open:** `mpi_wait_before_receive_hangs`. |
| K44 | A torch rank's `sys.exit(1)` counts as finished. | Fixed: `torch_failed_exit_passes_for_finished`. |
| K45 | A `recv` waits for a rank that waits to commit. | **Open:** `survive_recv_waits_for_senders_thread`. It remains only beside other threads. The rest is fixed: `survive_uneven_rounds_wait_in_recv`. |
| K46 | A log line that blocks stops a recovery. | Fixed: `stalled_log_stops_recovery`. |
| K47 | Mercury hangs on a cancelled RPC to a dead server. | **Open:** none. A test would need a Mercury that is changed and built for the plug-in. |
| K48 | A GPU's pointer in a former block of the host's is accepted. | **Open:** `gpu_pointer_in_former_host_block`. |
| K133 | An access to a closed region causes recoveries without end. | Fixed: `closed_region_recovers_for_ever`. |
| K134 | Small MPI sends grow their sender without a bound. | **Open:** `mpi_small_isends_exhaust_memory`. `MPI_Send` is fixed: `mpi_small_sends_exhaust_memory`. |
| K135 | Open MPI 4.1.4's `MPI_Isend` leaks its datatype. | Fixed: `mpi_isend_leaks_datatypes`. |
| K136 | Closing waits without a limit for a live receiver that has no room. | **Open:** none. A limit would [drop confirmed messages](bugs/finalize_drops_sent_messages.md), so `ClosingWaitsForAsLongAsALiveReceiverHasNoRoom` demands the wait. |
| K137 | `revoke` hangs under a lock that a custom reduction needs. | [Shown to be impossible](bugs/revoke_waits_for_locked_reduction.md): `revoke_waits_for_locked_reduction`. |
| K138 | One stopped thread stops its domain. | **Open:** `stopped_thread_stops_domain`. |
| K139 | Without /proc, a region with an inaccessible page is accepted. | Fixed: `Regions.OnePageWithoutTheRightIsRefusedWithoutProc`. |

## Late errors

| | what it is | verdict |
|---|---|---|
| K49 | The blocked port of a hub on saturated cores goes unreported. | **Open:** none. [One trial of ten](port-leases.md#results) is still late. |
| K50 | Small packets hide a port that drops large ones. | Fixed: `NarrowedHub.SmallMessagesDoNotPutThatOff`. |
| K51 | Slow partners hide a blocked port. | Fixed: `Machines.ABlockedPortIsFoundAlthoughAllWhoCouldBePingedAreBehind`. |
| K52 | A port that was cut during the waiter's pause is reported late. | **Open:** none. |
| K53 | A fault of one idle pair of ports is reported late. | **Open:** `idle_pair_of_ports_is_reported_late`. |
| K54 | A process that waits for a core gets 17 s more. | Fixed: `StarvedProcess.IsWaitedForBeyondTheTimeoutOverSharedMemoryButNotOverDatagrams`. Other machines now give such a process up, which is a known issue. Shared memory still waits. |
| K55 | A receive that matches just after its own pause fails late. | **Open:** `unstamped_message_delays_error`. Over `udp` and `tcp` it is fixed: `own_pause_counts_for_unread_message`. |
| K56 | After a wrong suspicion, a write-off takes 10.6 s. | **Open:** none. `distant_finish_fails_late` shows the same lateness from another cause. |
| K57 | A collective's error is late if all nine watchers stop. | **Open:** `all_watchers_take_news_with_them`. |
| K58 | A held answer, or a hub that answers only probes, puts an error off. | [Shown to be impossible](bugs/hub_trusts_any_answer.md). It has no expected failure. |
| K59 | A rank that dies before it joins costs the whole timeout. | [Shown to be impossible](bugs/unjoined_rank_costs_whole_timeout.md): `unjoined_rank_costs_whole_timeout`. |
| K60 | In Python, disposing of a leftover message restarted a peer's deadline. | [Fixed](bugs/python_leftover_hides_death.md): `python_leftover_hides_death`. |

## Needless failures

| | what it is | verdict |
|---|---|---|
| K61 | A job of 16,000 ranks, 64 to a core, gives live ranks up. | **Open:** none. |
| K62 | A job of 512 ranks on one core recovers needlessly. | **Open:** none. |
| K63 | A busy hub leaves a few of 8,000 newcomers unanswered. | **Open:** none. |
| K64 | Open MPI's launcher ends a ULFM job when it loses a daemon. | **Open:** `lost_daemon_ends_ulfm_job`. |
| K65 | Waiting for thousands of dead peers starves live ones. | **Open:** `dead_peers_starve_on_busy_core`. |
| K66 | Thousands of strangers overload a slow root. | **Open:** `strangers_overload_slow_root`. |
| K67 | A gather to a root that takes 6 ms for a packet fails on some seeds. | **Open:** `starved_gather_fails_on_some_seeds`. About one seed in 45 fails now, against one in eight. |
| K68 | An all-to-all at 550 µs a packet fails on some seeds. | **Open:** none. None of 48 seeds fails now, but no fix was aimed at it. |
| K69 | Strangers on irregular rails cannot meet while a first adapter is dead. | **Open:** `first_adapter_dead_on_irregular_rails`. |
| K70 | An operation that runs out takes newer ones with it. | **Open:** `expired_wait_fails_new_peer`. |
| K71 | A cut, 30% loss and a pause together fail a session. | **Open:** `heavy_loss_gives_up_live_peers`. |
| K72 | Loss alone fails transfers on long round trips. | **Open:** `loss_fails_distant_transfers`. At 30% loss, none of 300 now fails at 2 s, but about half do at 4 s. |
| K73 | Loss that has just begun adds to an outage. | **Open:** none. Its one known seed is now another run, and passes. |
| K74 | Amid loss, a paused waiter gives a paused peer up early. | **Open:** `untraced_seed_breaks_promise`. |
| K75 | A detour on slow links cannot carry many sessions. | **Open:** `crowded_detour_gives_up_live_peers`. |
| K76 | Processes on links of under 128 kbit/s give each other up. | **Open:** `slowest_links_give_up_live_peers`. |
| K77 | Short outages that follow each other add up. | **Open:** `short_outages_add_up`. |
| K78 | One rank's `return 1` gives its readers `bad_key`. | Fixed: `return_1_gives_readers_bad_key`. |
| K79 | A failed collective gives up a slow holder of its buffers. | **Open:** none. |
| K80 | The search for a detour misses some paths. | **Open:** `different_way_back_is_not_found`. |
| K81 | A torch `recv` takes a finished rank for dead during an outage. | Fixed: `torch_outage_hides_finished_rank`. |
| K140 | A simulated slow hub fails its first contacts with 65,536 ranks. | **Open:** none. |
| K141 | Open MPI 4's `MPI_Win_wait` ends the job for a rank that it no longer needs. | **Open:** `mpi_win_wait_ends_job_for_finished_origin`. |
| K142 | Two threads' first calls of two checkpoints give a needless `data_lost`. | No bug. Names have replaced the epochs that allowed it, as `CheckpointModel.NorDoesAnyIfTheFirstCallsOfAnEpochOverlap` shows. |
| K143 | A replacement gives a live job up if all whom it knows have exited. | **Open:** none. |

## Other promises

| | what it is | verdict |
|---|---|---|
| K82 | One silent member holds up every team's recovery. | **Open:** `silent_member_holds_up_all_teams`. |
| K83 | At 30% loss, a large write holds up the accesses behind it. | **Open:** none. |
| K84 | One sender's lost bursts hold up the others. | **Open:** none. The stop of a whole machine is fixed: `short_outage_stops_whole_machine`. |
| K85 | A send crawls at 30% loss without room for reordering. | **Open:** `lossy_send_without_reordering_crawls`. |
| K86 | TCP with BBR starves Sennit at a shallow queue. | **Open:** none. |
| K87 | A gather from 1,000 polling processes on four cores takes minutes. | **Open:** none. |
| K88 | `survive` refuses correct loops, or wrong ones only after a kill. | Fixed: `common_recipes_keep_every_bit`, `survive_keeps_draws_of_skipped_batches`. |
| K89 | The list of known issues is incomplete. | Fixed. Each open row here has its line there. No test holds that. |
| K90 | No failure was survived on 1,000 machines. | **Open:** none. It is untried, for lack of the hardware. |
| K91 | GPUs, network file systems, reboots and Kubernetes are untried. | **Open:** none. It is untried, for lack of the hardware. |
| K92 | Short Python polls miss a held message, and a forgotten poll blocks other threads. | **Open:** `python_forgotten_poll_blocks_threads`. The first is fixed: `python_timed_receive_misses_held_message`. |
| K93 | A rank that misses over 1,024 failures of groups loses its sound ones. | **Open:** `missed_notices_fail_sound_groups`. |
| K94 | `sennit top` names a machine that holds nobody up. | Fixed: `top_blames_unneeded_rank`, and [for loaded cores](top.md#chance) `Top.SeldomNamesOneOfMachinesThatAreAlike`. |
| K144 | An early notice of a group's failure fails its earlier calls. | Fixed: `early_notice_fails_earlier_calls`. |

## Tests

| | what it is | verdict |
|---|---|---|
| K95 | The load of `Trial.EveryPromiseHoldsUnderFaults` failed now and then on overloaded cores. | **Open:** none. [One cause](bugs/own_pause_delays_error.md) is fixed, and the first record is lost. Five new runs on overloaded cores passed. |
| K96 | In the trial `storm`, accesses between healthy peers once stood still. | **Open:** none. [Two causes](standstills.md) are fixed, and the record is lost. |
| K97 | A peer's footprint is measured close to its limit of 128 bytes. | **Open:** none. It was a bug, and is [fixed](bugs/probed_peers_exceed_footprint.md). |
| K98 | `many_groups_delay_error` and `dying_rank_gives_survivors_bad_key` each failed once under overload. | **Open:** none. The first was reproduced, with errors after 11 to 16 s, and so can still fail on an overloaded machine. A run takes 12 s of processor time, of which a profile gives no function a tenth. The second [is traced](bugs/dying_rank_gives_survivors_bad_key.md). |
| K99 | Seed 2000000000128 passes only by timing. | **Open:** `heavy_loss_gives_up_live_peers`. It seems to be K71. The simulator is exact, so that test cannot vary between runs. |
| K100 | Two simulated tests pass only on most seeds. | **Open:** `starved_gather_fails_on_some_seeds`. The first is K67. In the second [nothing fails](bugs/suspected-timing.md), and one sender is unlucky. |
| K101 | Three scenarios each ran out of time once. | **Open:** none. The control of `route_mtu_stalls` has no Sennit in it. Forty new jobs of `early_halt_hangs_joining_rank` on crowded cores all ended by themselves. |
| K102 | The tests of notice were eased. | Fixed: `notice_in_endless_wait_loses_state`. The trial `notices` and `sennit sim notices` are [strict again](replaced-tests.md#notice-and-the-disks-of-spares). |
| K103 | The trial `teams` waited only 3 s for replacements. | Fixed. The trial is [strict again](replaced-tests.md#notice-and-the-disks-of-spares). |
| K104 | `failed_call_kills_plain_job` lost the control `stops` with `refresh`. | No bug. [The old control was wrong](replaced-tests.md#the-eased-tests-read-again): its ranks said "finished" when they gave up. |
| K105 | Tests of minorities start a launcher again, and one of exits left out lent memory. | No bug. [The old tests were wrong](replaced-tests.md#the-eased-tests-read-again) about minorities. Lent memory is K11. |
| K106 | A test of a lost notice accepts a right sum on some ranks. | No bug. [The old test was wrong](replaced-tests.md#the-eased-tests-read-again): it demanded that a complete sum fail. |
| K107 | The judge of needless failures excuses claimed and adopted messages. | No bug. [Both failures are true ones](stricter-judges.md), of peers that are gone. |
| K108 | The judge of late errors does not count waits for a core. | Fixed: `OwnPause.AWaitForACoreStopsTheClockOnlyInTheLastTwoSeconds`. Those of the last 2 s are still excused, since a process cannot report while it does not run. |
| K109 | Five tests became weaker. | Fixed: `Machines.AMachineWhoseAnswersComeSecondsLateIsNeitherGivenUpNorAskedHarder`. [Each is strict again, or its old form was wrong](replaced-tests.md#the-eased-tests-read-again). |
| K110 | An expected failure that shows nothing does not fail the run. | **Open:** none. [All were run](stricter-judges.md#expected-failures), and their failures read. |

## Suspicions

| | what it is | verdict |
|---|---|---|
| K111 | Python once delivered an unconfirmed send after a peer's event. | **Open:** none. The event may have been another peer's. In 250 new runs with one sender that was killed while it closed, only its injects came afterwards. |
| K112 | Three restores gave `data_lost` under a judge that excused them. | **Open:** none. Their records are lost. The judge has no such excuse now, and later losses all had more failed machines than copies. |
| K113 | Paused workers ended without a word. | No bug. The kernel sends SIGHUP to stopped processes whose shell exits, which [shows it at will](checking-release.md). Each worker now has its own process group. Seed 36477 was run again, and no worker ended by itself. |
| K114 | Errors came after 11 to 12 s when one cut followed another. | **Open:** none. Liveness has been rewritten since. |
| K115 | A Python receive ended after 12.8 s, after two kills and a cut. | **Open:** none. Liveness has been rewritten since. |
| K116 | Three seeds of the simulator failed, and were not traced. | **Open:** none. All three pass today, but are other runs. Of 7,000 seeds near them, two gave a live peer up, and none broke another promise. |
| K117 | One run of checkpoint phases passed its limit of 100 s. | **Open:** none. Eight new jobs at once on three cores, each with 600 phases and 30 kills, had no gap of 3 s. |
| K118 | An all-to-all among 1,536 real ranks had not ended after 50 s. | **Open:** none. It needs real machines, and was not tried. |
| K119 | One `MPI_Accumulate` of 16 MiB failed with a larger buffer of Open MPI's. | **Open:** none. Sennit does not set that buffer. Of 14 later runs, 12 were right, and two crashed in PMIx while their labs shared a folder. |
| K120 | Workers without a fault stalled for 17 s at 10% loss. | **Open:** none. In a new minute of that load on three overloaded cores, the longest stall was 5.6 s. |
| K121 | On 320 machines the first exited late, and one kill took as long as a silence. | **Open:** none. It needs real machines, and was not tried. |
| K122 | The doctor, IPv6 roots, `refresh` on two threads and `MPI_Finalize` had leads without a verdict. | **Open:** `mpi_finalize_outlasts_silent_rank`. All were real. The others are fixed: `doctor_passes_broken_tcp_path`, `survey_fails_with_fixed_port`, `ipv6_root_beside_ipv4_interface`, `second_thread_takes_no_detour`. |
| K123 | A collective's buffered send that fails after its group is freed tells nobody. | **Open:** none. In 16 new jobs with a custom reduction that stops its rank for 13 s, every call ended, with an error or the right sum. |
| K124 | `sennit top` found the ranks of a joining job slowly. | **Open:** none. It does not show on emulated hosts, in `top_finds_job_that_was_joining`. |
| K145 | Late errors at a paused hub, a hang on a graph in `State`, and two machines that did not meet had no verdict. | **Open:** none. A state with 14 nodes that all hold each other and a parameter is now exact through a kill. The other two were in code that is gone. |

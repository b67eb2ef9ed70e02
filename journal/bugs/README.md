# Bugs

Each page says how a bug showed, its cause, its fix, its test and what the fix cost. The [scenarios](../../docs/internals/scenarios.md) reproduce them under the same names, and the
manual describes [the open ones](../../docs/known-issues.md) for users.

## Reproduced at 80c194a9

| bug | state | what happened |
|---|---|---|
| [ulfm_cut_off_rank_goes_on_alone](ulfm_cut_off_rank_goes_on_alone.md) | fixed | Under ULFM, a rank that was cut off finished the job after the others had gone on and crashed |

## Reproduced at e675577b

| bug | state | what happened |
|---|---|---|
| [carriers_frame_overflows_segment](carriers_frame_overflows_segment.md) | fixed | A carrier whose packets had shrunk to 512 bytes broke an invariant |
| [prompt_acks_hide_black_hole](prompt_acks_hide_black_hole.md) | fixed | A session failed with `path_drops_data` without having tried smaller packets |
| [answer_ends_peer_that_lived_on_word](answer_ends_peer_that_lived_on_word.md) | fixed | In a very large job, the first answer after minutes without a turn to ask could end a session |
| [dead_processes_hide_live_neighbour](dead_processes_hide_live_neighbour.md) | open | All the first heartbeats to a machine went to its dead processes |

## Reproduced at 8a8a0ac8

| bug | state | what happened |
|---|---|---|
| [ulfm_woken_rank_goes_on_alone](ulfm_woken_rank_goes_on_alone.md) | fixed | Under ULFM, a rank that had been given up woke after the others had crashed, and finished the job |

## Reproduced at 0ec8b0b1

| bug | state | what happened |
|---|---|---|
| [offer_gives_returned_message_to_later_receive](offer_gives_returned_message_to_later_receive.md) | fixed | Under backpressure, a message that was put back went to the later of two receives |

## Reproduced at 484db5e7

| bug | state | what happened |
|---|---|---|
| [cut_that_turns_passes_for_overload](cut_that_turns_passes_for_overload.md) | partly fixed | A one-way cut that changed its direction was reported after 13.2 s |

## Seen at 0b719a6d

| bug | state | what happened |
|---|---|---|
| [random_kills_restarted_one_more](random_kills_restarted_one_more.md) | open | A hundred kills once caused 101 restarts |

## Reproduced at 9eaccee6

| bug | state | what happened |
|---|---|---|
| [untold_team_passes_for_new](untold_team_passes_for_new.md) | fixed | A team or a name that had been saved on other disks began afresh with no word |
| [unfinished_job_succeeds_after_notice](unfinished_job_succeeds_after_notice.md) | fixed | A job whose ranks all left on notice had the status of a finished one |
| [run_restarts_rank_of_finished_job](run_restarts_rank_of_finished_job.md) | fixed | `sennit run` spent all its restarts on a job that had finished |

## Reproduced at c69290e7

| bug | state | what happened |
|---|---|---|
| [tracebacks_mix_in_scenarios_log](tracebacks_mix_in_scenarios_log.md) | fixed | Two ranks' tracebacks mixed within a line, and failed a scenario |
| [survive_zip_skips_wrapped_streams_batch](survive_zip_skips_wrapped_streams_batch.md) | fixed | A wrapped stream that was zipped before the loop lost a batch at each failure |
| [python_leftover_hides_death](python_leftover_hides_death.md) | fixed | Discarding a silent peer's message put its error off |
| [recover_without_memory_forgets_lost_ranks](recover_without_memory_forgets_lost_ranks.md) | fixed | A `recover` that ran out of memory could forget who was lost |
| [claimed_gap_overflows_debt](claimed_gap_overflows_debt.md) | fixed | A huge gap that a peer claimed overflowed the machine's debt |
| [signal_breaks_first_future](signal_breaks_first_future.md) | fixed | A signal's handler that raised as a group's thread started gave another exception, or left its futures hanging |
| [old_folder_on_other_size_loses_place](old_folder_on_other_size_loses_place.md) | fixed | An earlier folder lost its place in a job of another size |
| [old_folder_refuses_ordinary_epoch_loops](old_folder_refuses_ordinary_epoch_loops.md) | fixed | Earlier folders of ordinary loops were refused |
| [old_folder_revives_deleted_state](old_folder_revives_deleted_state.md) | fixed | An attribute that an earlier release's loop had deleted comes back |
| [old_folder_steps_scheduler_twice](old_folder_steps_scheduler_twice.md) | fixed | An earlier folder at an epoch's end repeated its last update |
| [old_folder_trains_on_dropped_batch](old_folder_trains_on_dropped_batch.md) | fixed | An earlier folder was trained on its dropped samples |
| [restarted_shuts_out_ports_next_holder](restarted_shuts_out_ports_next_holder.md) | open | `restarted` shuts out a client that has taken an unmet peer's port |
| [mpirun_beats_into_ranks_logs](mpirun_beats_into_ranks_logs.md) | open | `sennit mpirun`'s heartbeats fill the ranks' own logs |
| [fortran_link_needs_default_underscores](fortran_link_needs_default_underscores.md) | fixed | A Fortran program that was built with `-fno-underscoring` did not link |
| [survive_cannot_restore_thin_shard](survive_cannot_restore_thin_shard.md) | fixed | A tensor-parallel layer with one output could not be restored |
| [survive_commits_amid_async_collective](survive_commits_amid_async_collective.md) | fixed | A commit saved a tensor that a collective was still writing |
| [survive_detaches_renamed_parts](survive_detaches_renamed_parts.md) | fixed | After a failure, a variable named a part that had left the state |
| [survive_keeps_old_functions](survive_keeps_old_functions.md) | fixed | A failure undid the functions that a loop had set |
| [survive_uses_old_wrapper](survive_uses_old_wrapper.md) | fixed | A wrapper from before a failure crashed the survivors, or let them train apart |
| [survive_loses_layout_of_arrays](survive_loses_layout_of_arrays.md) | fixed | A failure gave arrays another layout, and split read-only views from their arrays |
| [batches_workers_keep_copied_value](batches_workers_keep_copied_value.md) | fixed | The workers of `state.batches` kept an old copy of a value of the state |
| [survive_gives_new_module_old_hooks](survive_gives_new_module_old_hooks.md) | fixed | After a failure, a new module had the hooks of the one that it had replaced |
| [survive_shifts_variables_of_hooks](survive_shifts_variables_of_hooks.md) | fixed | Removing a hook gave its namesake's variables to the wrong hook |
| [survive_wraps_forward_twice](survive_wraps_forward_twice.md) | fixed | A `forward` that `train` wraps was wrapped again at each failure |
| [survive_splits_restored_optimizer_from_model](survive_splits_restored_optimizer_from_model.md) | fixed | After a failure, an optimizer from `state.restore` no longer trained a new head |
| [survive_detaches_holders_tensors](survive_detaches_holders_tensors.md) | fixed | After a failure, tensors that `train` had taken from an object no longer belonged to it |
| [survive_setup_draws_other_numbers](survive_setup_draws_other_numbers.md) | fixed | Set-up that only the first call makes shifts the later draws of `train` |
| [survive_refuses_method_of_each_round](survive_refuses_method_of_each_round.md) | fixed | A method that each round sets before its use is refused |
| [python_forgotten_poll_blocks_threads](python_forgotten_poll_blocks_threads.md) | open | A receive that was polled once holds up other threads' receives |
| [survive_detaches_list_added_before_loop](survive_detaches_list_added_before_loop.md) | fixed | A list that `train` appends to the state before its loop is detached after a failure |
| [survive_skips_load_of_reopened_stream](survive_skips_load_of_reopened_stream.md) | fixed | A stream that `train` opens before its loop began again after a failure |
| [survive_drops_optimizers_patched_step](survive_drops_optimizers_patched_step.md) | fixed | Survivors lost an optimizer's `step` that `train` wraps only once |
| [survive_refuses_copy_with_stateful_hook](survive_refuses_copy_with_stateful_hook.md) | fixed | A copy of a model is refused if one of its hooks holds a tensor |
| [survive_resets_tensor_of_copied_hook](survive_resets_tensor_of_copied_hook.md) | fixed | After a failure, the hook of a model's copy has the first copy's tensor |
| [survive_refuses_zip_with_plain_data](survive_refuses_zip_with_plain_data.md) | fixed | An array or a count was refused before the loop in a `zip` |
| [upgraded_folder_is_refused_after_new_layer](upgraded_folder_is_refused_after_new_layer.md) | fixed | After an upgrade, a folder with a replaced layer was refused |
| [old_folder_detaches_what_train_sets](old_folder_detaches_what_train_sets.md) | fixed | After an upgrade, what `train` had added to the state was detached from its variables |
| [survive_drops_wrapped_step_under_scheduler](survive_drops_wrapped_step_under_scheduler.md) | fixed | Survivors lost an optimizer's wrapped `step` if it had a scheduler |
| [survive_gives_method_back_too_late](survive_gives_method_back_too_late.md) | fixed | A method that `train` sets once was missing until the loop began |
| [survive_new_scheduler_hides_wrapped_step](survive_new_scheduler_hides_wrapped_step.md) | fixed | A scheduler that `train` makes hid the wrapped `step` under it |
| [survive_refuses_method_of_setup](survive_refuses_method_of_setup.md) | fixed | A method that the set-up had only borrowed ended the survivors |
| [survive_refuses_method_after_shrink](survive_refuses_method_after_shrink.md) | fixed | A method that depends on the number of ranks ends a job that shrinks |
| [survive_refuses_compiled_lbfgs_scheduler](survive_refuses_compiled_lbfgs_scheduler.md) | fixed | A scheduler for LBFGS and `torch.compile` end the survivors |
| [mpich_rewrites_programs_arguments](mpich_rewrites_programs_arguments.md) | fixed | `sennit mpirun` changed a program's own `-envlist` |
| [tcp_fails_without_fault_at_long_round_trip](tcp_fails_without_fault_at_long_round_trip.md) | fixed | Over `tcp`, busy pairs failed with no fault at a round trip of 1.5 s |
| [leaver_forgets_spares_after_leader_dies](leaver_forgets_spares_after_leader_dies.md) | fixed | A leaver passed nothing to paused spares if the leader died |
| [leavers_take_closed_checkpoint](leavers_take_closed_checkpoint.md) | fixed | Leavers took a checkpoint that was closed, or not yet restored |
| [leavers_take_half_committed_parts](leavers_take_half_committed_parts.md) | fixed | After a power cut amid a commit, leavers passed on neither version |
| [heirs_damaged_file_turns_good_copy_away](heirs_damaged_file_turns_good_copy_away.md) | fixed | An heir's damaged file turned a good copy away |
| [restarted_spare_takes_only_files](restarted_spare_takes_only_files.md) | fixed | A restarted spare left with the only files |
| [send_to_woken_peer_is_reset](send_to_woken_peer_is_reset.md) | open | A send to a peer that has just woken can fail |
| [newcomer_inherits_wait_for_vacant_address](newcomer_inherits_wait_for_vacant_address.md) | open | A process at a new address can be reset by a peer that had long waited for that address |
| [probed_peers_exceed_footprint](probed_peers_exceed_footprint.md) | fixed | One probe made 256 peers take over 128 bytes each |
| [refresh_blames_another_rank](refresh_blames_another_rank.md) | fixed | `refresh` fails an operation in the name of another rank |
| [random_kills_hung_once](random_kills_hung_once.md) | open | A training job once did not recover from a kill |
| [survive_refuses_method_set_once](survive_refuses_method_set_once.md) | fixed | A method that `train` sets only once ends the survivors of a failure |
| [survive_drops_one_of_two_wrappers](survive_drops_one_of_two_wrappers.md) | fixed | Survivors lose one of two wrappers of a method |
| [survive_misses_step_that_round_wraps](survive_misses_step_that_round_wraps.md) | fixed | An optimizer's `step` that a round wraps was neither restored nor refused |
| [torch_scenarios_time_imports](torch_scenarios_time_imports.md) | fixed | Limits of PyTorch's scenarios measured the imports of torch |
| [survive_refuses_iterative_pruning](survive_refuses_iterative_pruning.md) | fixed | Iterative pruning was refused |
| [survive_stops_reducing_after_cast](survive_stops_reducing_after_cast.md) | fixed | After a change of precision and a failure, the ranks trained apart |
| [survive_without_a_round_takes_folder](survive_without_a_round_takes_folder.md) | fixed | A training job that made no round took the folder over |
| [survive_zip_skips_batch](survive_zip_skips_batch.md) | fixed | A stream that was zipped with the loop lost a batch at each failure |
| [survivor_lacks_parametrization](survivor_lacks_parametrization.md) | fixed | Survivors died once they had merged a parametrization |
| [training_folder_decays_on_own_disks](training_folder_decays_on_own_disks.md) | fixed | A training folder was lost after its disks were replaced in turn |
| [training_folder_lacks_its_beginning](training_folder_lacks_its_beginning.md) | fixed | A disk that was full at first left a folder without its beginning |
| [ulfm_rget_accumulate_succeeds_at_dead_rank](ulfm_rget_accumulate_succeeds_at_dead_rank.md) | fixed | Under ULFM, `MPI_Rget_accumulate` succeeded at a dead rank |
| [ulfm_failed_lock_stays_held](ulfm_failed_lock_stays_held.md) | fixed | Under ULFM, a lock that reported a failure was held |
| [restart_in_range_joins_late](restart_in_range_joins_late.md) | open | In a crowded range of ports, a restarted rank can take 9 s or more to join |
| [machine_vouches_for_stranger](machine_vouches_for_stranger.md) | fixed | A machine's word for a stranger put a send's error off |
| [tcp_never_connects_far_away](tcp_never_connects_far_away.md) | fixed | Over `tcp`, no connection opens at a round trip of 1.2 s |
| [tcp_backlog_gives_up_live_peers](tcp_backlog_gives_up_live_peers.md) | open | Over `tcp`, heavy loss or a link that slows down fails live peers |
| [tcp_short_cut_fails_distant_transfer](tcp_short_cut_fails_distant_transfer.md) | open | Over `tcp`, a short cut can fail busy pairs that are far apart |
| [tcp_new_black_hole_fails_distant_transfer](tcp_new_black_hole_fails_distant_transfer.md) | open | Over `tcp`, a distant path that begins to drop large packets can fail busy pairs |
| [other_domain_hears_of_successor_late](other_domain_hears_of_successor_late.md) | fixed | Another domain can take an old life's message just after its successor was met |
| [replacement_at_dead_ranks_ports_is_written_off](replacement_at_dead_ranks_ports_is_written_off.md) | fixed | A replacement at another dead rank's ports was written off at once |
| [tcp_blocked_port_is_reported_late](tcp_blocked_port_is_reported_late.md) | open | Over `tcp`, a blocked port is reported late among hundreds of idle sessions |
| [rare_seeds_break_deadlines](rare_seeds_break_deadlines.md) | partly fixed | Four fresh seeds have a stuck send, a late error or a needless failure |
| [policer_gives_up_live_peers](policer_gives_up_live_peers.md) | open | Behind a rate limit of 1 MB/s without a queue, live peers are given up |
| [link_that_slows_gives_up_live_peers](link_that_slows_gives_up_live_peers.md) | open | A fast link that slows to 1 Mbit/s amid a transfer can fail a live peer |
| [read_only_shm_ends_surviving_job](read_only_shm_ends_surviving_job.md) | fixed | With a read-only /dev/shm, every surviving job failed |
| [ctrl_c_runs_rest_of_script](ctrl_c_runs_rest_of_script.md) | fixed | After Ctrl-C, a script ran its next commands and succeeded |
| [long_round_trip_collapses_for_good](long_round_trip_collapses_for_good.md) | fixed | At a round trip of 130 ms or more, a clean path fell to a few packets for good |
| [second_thread_takes_no_detour](second_thread_takes_no_detour.md) | fixed | Of two threads in `refresh`, only one took a detour |
| [mpi_finalize_outlasts_silent_rank](mpi_finalize_outlasts_silent_rank.md) | open | `MPI_Finalize` waits for a rank that has stopped |
| [adapters_count_as_machines](adapters_count_as_machines.md) | fixed | Ranks on different adapters counted as different machines |
| [added_rank_repeats_counts](added_rank_repeats_counts.md) | fixed | An added rank repeats rank 0's counts |
| [backup_copied_back_is_deleted](backup_copied_back_is_deleted.md) | fixed | A backup beside a later job's lower version was deleted |
| [being_behind_hides_cut](being_behind_hides_cut.md) | partly fixed | A process that was always behind kept a cut from being reported |
| [call_after_disagreement_succeeds](call_after_disagreement_succeeds.md) | fixed | A collective that overtook a disagreement succeeded with another call's data |
| [c_counter_misses_refused_request](c_counter_misses_refused_request.md) | fixed | A counter did not count a request that was refused |
| [begin_starts_second_job](begin_starts_second_job.md) | partly fixed | `--begin` on a fresh first machine started a second job of one name |
| [checkpoint_trusts_other_users_folder](checkpoint_trusts_other_users_folder.md) | fixed | A save followed another user's links |
| [late_spare_gives_older_version](late_spare_gives_older_version.md) | fixed | A late spare or an early failure gave an older version |
| [lost_lender_calls_version_lost](lost_lender_calls_version_lost.md) | fixed | A machine that failed amid a restore made an intact version count as lost |
| [stalled_disk_blocks_flush](stalled_disk_blocks_flush.md) | open | Some calls wait for as long as a disk stalls |
| [later_spare_is_never_told](later_spare_is_never_told.md) | fixed | A spare that came after the first write was never told of a version |
| [room_to_grow_refuses_whole_disks](room_to_grow_refuses_whole_disks.md) | fixed | A job with room to grow was refused a version, on all the disks that it ever had |
| [silent_team_holds_up_first_flush](silent_team_holds_up_first_flush.md) | partly fixed | Another team's silent rank held a first restore or save up for 17 s |
| [resize_flushes_to_leavers_disks](resize_flushes_to_leavers_disks.md) | fixed | `resize` flushes some parts only to the disks of machines that leave |
| [further_ranks_restore_nothing](further_ranks_restore_nothing.md) | fixed | The further ranks of a larger job restore nothing |
| [further_teams_are_not_restored](further_teams_are_not_restored.md) | fixed | A job with fewer teams left the others' work out, with no error |
| [verify_passes_folder_without_a_team](verify_passes_folder_without_a_team.md) | fixed | `verify` passed a copy that lacked a whole team |
| [longer_history_hides_earlier_one](longer_history_hides_earlier_one.md) | fixed | A second history removed the first, once it had reached its number |
| [successors_restore_throws_after_filling](successors_restore_throws_after_filling.md) | partly fixed | A successor's restore threw after it had filled the buffers |
| [replacements_cannot_save](replacements_cannot_save.md) | fixed | A job could not save once all ranks that had read the disk were replaced |
| [full_disk_loses_last_mark](full_disk_loses_last_mark.md) | fixed | A full disk was left with no mark, so a lost folder gave "nothing saved" |
| [late_commit_passes_for_second_history](late_commit_passes_for_second_history.md) | fixed | A late commit could pass for a second history |
| [longer_branch_hides_earlier_one](longer_branch_hides_earlier_one.md) | fixed | A branch removed the version that it had missed, once it had reached its number |
| [team_on_notice_takes_its_disk](team_on_notice_takes_its_disk.md) | fixed | A team that left on notice took its only files with it |
| [folder_keeps_state_from_spares](folder_keeps_state_from_spares.md) | fixed | Members that all left took the work with them, although spares waited |
| [spares_on_notice_take_only_version](spares_on_notice_take_only_version.md) | fixed | Spares that left on notice took the only durable version |
| [notice_in_recover_takes_disks_copies](notice_in_recover_takes_disks_copies.md) | fixed | Machines that left within `recover` took the only files of some parts |
| [job_ignores_signs_of_teams](job_ignores_signs_of_teams.md) | fixed | A team whose folder was missing began afresh beside its sign |
| [verify_passes_damaged_ancestors](verify_passes_damaged_ancestors.md) | fixed | A damaged record of ancestors counted as none |
| [interrupted_commit_blocks_later_jobs](interrupted_commit_blocks_later_jobs.md) | open | A commit that was cut short can stop a much later job |
| [interrupted_commit_hides_confirmed_history](interrupted_commit_hides_confirmed_history.md) | fixed | A flushed history was passed over if its last commit was cut short |
| [flush_asks_departed_lenders](flush_asks_departed_lenders.md) | fixed | A team that has only restored is slow to leave after others have left |
| [leaver_without_heir_succeeds](leaver_without_heir_succeeds.md) | fixed | A leaver whose files nobody could take exited with 0 |
| [stalled_heir_holds_leaver](stalled_heir_holds_leaver.md) | fixed | Another team's stalled disk held a leaver and its files |
| [bequest_fills_disks_that_stay](bequest_fills_disks_that_stay.md) | partly fixed | A leaver's files took the room for other teams' next versions |
| [takeover_hides_confirmed_history](takeover_hides_confirmed_history.md) | fixed | A takeover gave up the last trace of a flushed history |
| [paused_spare_gets_no_bequest](paused_spare_gets_no_bequest.md) | fixed | Leavers passed nothing on if the only spare was paused |
| [slow_heir_fills_cramped_disk](slow_heir_fills_cramped_disk.md) | open | A slow heir makes a leaver fill a cramped disk too |
| [leavers_crowd_out_their_own_files](leavers_crowd_out_their_own_files.md) | fixed | Leavers of one team crowded out their own files |
| [bequest_replaces_files](bequest_replaces_files.md) | partly fixed | A holder of the key could replace a checkpoint's files |
| [verify_fails_for_root](verify_fails_for_root.md) | fixed | `verify` failed for root on a user's folder |
| [verify_passes_folder_that_no_job_reads](verify_passes_folder_that_no_job_reads.md) | fixed | `verify` passed a renamed or linked folder |
| [unseen_folder_counts_as_empty](unseen_folder_counts_as_empty.md) | fixed | A folder that could not be seen counted as empty |
| [marks_break_backups](marks_break_backups.md) | open | The marks on other machines get in the way of backups |
| [second_notice_without_folder_outlasts_endless_wait](second_notice_without_folder_outlasts_endless_wait.md) | open | The last ranks with notice wait on for replacements |
| [verify_passes_what_restore_refuses](verify_passes_what_restore_refuses.md) | partly fixed | `verify` passed folders with links, which no job restores |
| [other_teams_death_hides_failed_finish](other_teams_death_hides_failed_finish.md) | fixed | Another team's death hides a failed `finish` |
| [all_leave_with_state_and_succeed](all_leave_with_state_and_succeed.md) | fixed | All ranks leave with state that is only in memory, and succeed |
| [cut_off_team_ends_its_successor](cut_off_team_ends_its_successor.md) | fixed | A cut-off team of one ends the team that replaces it |
| [closed_region_recovers_for_ever](closed_region_recovers_for_ever.md) | fixed | A stale key made a surviving job recover for ever |
| [crash_off_direct_path_is_late](crash_off_direct_path_is_late.md) | partly fixed | A crash behind a detour or a second adapter took the whole timeout |
| [dead_ranks_sends_reach_another_job](dead_ranks_sends_reach_another_job.md) | fixed | Sends to a dead rank succeeded in another job |
| [dead_spares_outvote_the_job](dead_spares_outvote_the_job.md) | fixed | Spares that were already lost were admitted, and took the job's quorum |
| [destructor_swallows_failed_finish](destructor_swallows_failed_finish.md) | fixed | `~Job` and `sennit_leave` ignored a failed `finish` |
| [dead_ranks_port_leaks_payloads](dead_ranks_port_leaks_payloads.md) | fixed | Another user read what was sent to a dead rank's port |
| [late_root_is_taken_for_gone](late_root_is_taken_for_gone.md) | fixed | A root that started late never heard that a rank had failed |
| [job_refuses_peer_at_freed_rank](job_refuses_peer_at_freed_rank.md) | fixed | A peer that had inherited a rank's number was ignored |
| [libfabric_writes_fail_at_busy_target](libfabric_writes_fail_at_busy_target.md) | fixed | Accepted writes with immediate data failed while their target computed |
| [many_writers_fail_at_busy_target](many_writers_fail_at_busy_target.md) | fixed | With over 1,024 writers, writes fail while their target computes |
| [mpich_graph_gets_wrong_edges](mpich_graph_gets_wrong_edges.md) | fixed | On MPICH, `MPI_Dist_graph_create` gave ranks wrong edges |
| [open_mpi_5_gather_scrambles_columns](open_mpi_5_gather_scrambles_columns.md) | fixed | Open MPI's collectives went wrong if their ranks gave different datatypes |
| [mpich_isendrecv_replace_gives_wrong_data](mpich_isendrecv_replace_gives_wrong_data.md) | fixed | On MPICH, `MPI_Isendrecv_replace` of a subarray gave wrong data |
| [mpi_empty_datatype_spoils_next_collective](mpi_empty_datatype_spoils_next_collective.md) | a limit | An empty datatype in one MPI collective spoils the next |
| [mpirun_needs_ranks_errors](mpirun_needs_ranks_errors.md) | open | `sennit mpirun` fails a job whose standard error does not reach it |
| [mpich_envnone_drops_key](mpich_envnone_drops_key.md) | open | With MPICH's `-genvnone`, the ranks do not get the job's key |
| [fortran_refuses_empty_section](fortran_refuses_empty_section.md) | partly fixed | Fortran takes an empty section for an assumed-size array |
| [fortran_takes_assumed_size_as_empty](fortran_takes_assumed_size_as_empty.md) | fixed | Fortran moved nothing, or too little, of an assumed-size array |
| [mpich_mrecv_from_any_rank_crashes](mpich_mrecv_from_any_rank_crashes.md) | fixed | On MPICH, `MPI_Mrecv` into a vector crashed after a probe from any rank |
| [nccl_exit_fails_delivered_send](nccl_exit_fails_delivered_send.md) | fixed | An NCCL rank that finished and exited gave its sender `ncclRemoteError` |
| [open_mpi_5_spawn_kills_daemon](open_mpi_5_spawn_kills_daemon.md) | fixed | On Open MPI 5, `MPI_Comm_spawn` across hosts killed a daemon of the launcher |
| [flush_denies_delivered_injects](flush_denies_delivered_injects.md) | fixed | A flush said "did not happen" although some of its injects were delivered |
| [ipv6_name_cannot_be_inserted_again](ipv6_name_cannot_be_inserted_again.md) | fixed | Over IPv6, `fi_av_insert` refused a closed peer's name the second time |
| [later_segment_replaces_lost_one](later_segment_replaces_lost_one.md) | fixed | A collective's later segment could take the place of a lost one |
| [open_mpi_5_window_takes_no_detour](open_mpi_5_window_takes_no_detour.md) | fixed | On Open MPI 5, one-sided calls took no detour |
| [python_answer_reaches_other_peer](python_answer_reaches_other_peer.md) | fixed | An answer to a completion's peer reached another client |
| [python_counter_outwaits_closing](python_counter_outwaits_closing.md) | fixed | A wait for a Python counter went on after its endpoint had closed |
| [python_timed_receive_misses_held_message](python_timed_receive_misses_held_message.md) | fixed | On a long round trip, a loop of timed receives never got a held message |
| [python_wait_for_reorders_tasks](python_wait_for_reorders_tasks.md) | fixed | Tasks under `asyncio.wait_for` saw messages out of order |
| [interrupted_commit_fails_later_writes](interrupted_commit_fails_later_writes.md) | fixed | A late machine's interrupted commit failed all writes |
| [survive_uneven_rounds_wait_in_recv](survive_uneven_rounds_wait_in_recv.md) | fixed | A `recv` waited for a rank that was waiting to commit |
| [old_lifes_message_arrives_after_restart](old_lifes_message_arrives_after_restart.md) | a limit | A killed life's message is delivered while its successor runs |
| [python_closed_receive_reorders_messages](python_closed_receive_reorders_messages.md) | fixed | The message of a closed Python receive comes after a later result |
| [own_pause_puts_error_off](own_pause_puts_error_off.md) | partly fixed | A waiter's own pause put its error off after it woke |
| [small_answers_hide_narrowed_port](small_answers_hide_narrowed_port.md) | fixed | A blocked port went unnoticed |
| [tcp_stranger_gets_live_ranks_packets](tcp_stranger_gets_live_ranks_packets.md) | fixed | Over `tcp`, a caller without the key took a live endpoint's packets |
| [idle_connections_use_up_descriptors](idle_connections_use_up_descriptors.md) | fixed | Over `tcp`, idle connections without the key used up a rank's descriptors |
| [tcp_fails_at_mtu_black_hole](tcp_fails_at_mtu_black_hole.md) | fixed | Over `tcp`, a path that silently dropped large packets failed live peers |
| [top_listener_grows_without_bound](top_listener_grows_without_bound.md) | fixed | One client that read no answers filled the memory of `sennit top --listen` |
| [doctor_passes_bad_settings](doctor_passes_bad_settings.md) | fixed | `sennit doctor` passed settings under which no job starts |
| [doctor_passes_broken_tcp_path](doctor_passes_broken_tcp_path.md) | fixed | With `tcp`, `sennit doctor` passed a blocked port and misnamed a wrong key |
| [doctor_passes_stateful_firewall](doctor_passes_stateful_firewall.md) | fixed | `sennit doctor` passed a firewall that lets only replies in |
| [later_failure_hides_first_status](later_failure_hides_first_status.md) | fixed | A later failure replaced the first as the status of `sennit run` |
| [starting_spare_ends_recovered_job](starting_spare_ends_recovered_job.md) | fixed | A spare that was still starting made `sennit run` kill a recovered job |
| [run_waits_for_written_off_rank](run_waits_for_written_off_rank.md) | fixed | With spares, the grace never ended a frozen rank |
| [python_with_gives_bystanders_status](python_with_gives_bystanders_status.md) | fixed | Under `with sennit.join()`, `sennit run` gives a bystander's status |
| [top_is_misled_by_standing_receive](top_is_misled_by_standing_receive.md) | fixed | A standing receive from any peer made `sennit top` blame an idle machine |
| [waiting_destructor_gives_readers_bad_key](waiting_destructor_gives_readers_bad_key.md) | fixed | A destructor that waited gave a leaving rank's readers `bad_key` |
| [begin_starts_second_job_behind_cut](begin_starts_second_job_behind_cut.md) | a limit | Behind a cut, a repeated `--begin` starts a second job |
| [jobs_of_one_name_share_ranks](jobs_of_one_name_share_ranks.md) | a limit | Two jobs of one name at one root can share ranks |
| [python_return_from_with_hangs_job](python_return_from_with_hangs_job.md) | partly fixed | A `return` from within `with sennit.join(survive=True)` hangs the job |
| [recover_hangs_under_other_launcher](recover_hangs_under_other_launcher.md) | open | Under another launcher, `recover` waits for a restart that does not come |
| [unjoined_rank_costs_whole_timeout](unjoined_rank_costs_whole_timeout.md) | open | A rank that dies before joining costs the whole timeout |
| [revoke_waits_for_locked_reduction](revoke_waits_for_locked_reduction.md) | open | `revoke` hangs if its caller holds a lock that a running reduction needs |
| [distant_finish_fails_late](distant_finish_fails_late.md) | open | `finish` fails after more than 10 s at long round trips, or after a wrong suspicion |
| [spare_without_view_fails_finished_job](spare_without_view_fails_finished_job.md) | fixed | A spare that missed the whole of a short job failed |
| [ipv6_restart_fails_at_link_up](ipv6_restart_fails_at_link_up.md) | fixed | Over IPv6, a restart failed as its adapter came back |
| [run_prefers_later_failure](run_prefers_later_failure.md) | fixed | `sennit run` gave a later failure's status in place of an abort's |
| [top_calls_rerouted_rank_silent](top_calls_rerouted_rank_silent.md) | fixed | `sennit top` called a rank silent that worked over its second adapter or a detour |
| [top_blames_finished_ranks](top_blames_finished_ranks.md) | fixed | `sennit top` names a machine whose ranks have finished |
| [doctor_passes_bad_links_over_tcp](doctor_passes_bad_links_over_tcp.md) | fixed | With `tcp`, `sennit doctor` passes a path that drops large packets, and one with 20% loss |
| [spare_on_notice_stalls_restore](spare_on_notice_stalls_restore.md) | fixed | Once a spare had left on notice, a restore from disk hung |
| [pending_collective_gives_readers_bad_key](pending_collective_gives_readers_bad_key.md) | fixed | A rank that returned 1 with a collective pending gave its readers `bad_key` |
| [pauses_in_turn_fail_distant_peer](pauses_in_turn_fail_distant_peer.md) | fixed | At a round trip of 300 ms, two pauses of 4.5 s in turn failed a live peer |
| [stopped_contact_blocks_port](stopped_contact_blocks_port.md) | fixed | A healthy port lost its lease while the process that it pinged was stopped |
| [local_echo_ends_lease](local_echo_ends_lease.md) | fixed | Answers within a machine made its port seem blocked |
| [recover_is_late_after_lost_launcher](recover_is_late_after_lost_launcher.md) | fixed | Without `survive`, `recover` can take over 35 s to fail after the root's launcher is killed |
| [exchange_skips_empty_messages](exchange_skips_empty_messages.md) | fixed | `exchange` put a message into the wrong receive if another was empty |
| [farm_ends_without_its_sum](farm_ends_without_its_sum.md) | fixed | The farm ended with no shots, or never, if its keeper failed near the end |
| [first_to_throw_hides_error](first_to_throw_hides_error.md) | fixed | The first rank to get an error kept it from the others |
| [flush_after_restore_leaves_one_copy](flush_after_restore_leaves_one_copy.md) | fixed | A flush after a restore mended no copies |
| [flush_without_save_takes_folder](flush_without_save_takes_folder.md) | fixed | A reader's `flush` took the folder over |
| [fortran_text_loses_length](fortran_text_loses_length.md) | fixed | In Fortran, a scalar text of kind 4, or one behind a `type(*)` argument, loses its length |
| [fortran_refuses_derived_type_arrays](fortran_refuses_derived_type_arrays.md) | fixed | In Fortran, an array of a derived type is refused where it is used after the call |
| [fortran_component_moves_array](fortran_component_moves_array.md) | fixed | In Fortran, sending `cells%vx` moved the caller's array |
| [fortran_pointer_section_sends_other_bytes](fortran_pointer_section_sends_other_bytes.md) | fixed | A section of a pointer to a component sent another component |
| [fortran_request_sends_freed_expression](fortran_request_sends_freed_expression.md) | fixed | A Fortran send of an expression with a request sent freed memory |
| [fortran_restore_drops_parts](fortran_restore_drops_parts.md) | fixed | In Fortran, a restore on fewer ranks dropped the other parts |
| [four_byte_write_lands_twice](four_byte_write_lands_twice.md) | fixed | A write of four bytes could land twice |
| [full_disk_refuses_saves_in_memory](full_disk_refuses_saves_in_memory.md) | fixed | A full disk refused saves in memory |
| [grace_ends_recovered_job](grace_ends_recovered_job.md) | fixed | `--grace` ended a job that a spare had repaired |
| [growing_recipe_ends_job](growing_recipe_ends_job.md) | fixed | The guide's recipe for growing ended the job |
| [hand_over_hangs_after_past_flood](hand_over_hangs_after_past_flood.md) | fixed | `hand_over` hung after a flood that was long over |
| [interrupted_commit_fills_disk_for_good](interrupted_commit_fills_disk_for_good.md) | fixed | An interrupted commit kept a disk full |
| [last_words_use_up_port_range](last_words_use_up_port_range.md) | fixed | Ports with last words made a wide enough range seem full |
| [ipv6_root_beside_ipv4_interface](ipv6_root_beside_ipv4_interface.md) | fixed | A root of the other IP version made `join` wait, and blame a firewall |
| [key_file_with_byte_order_mark](key_file_with_byte_order_mark.md) | fixed | A key file with a byte order mark silently gave another key |
| [leavers_take_overlapped_save](leavers_take_overlapped_save.md) | fixed | Leavers took a save that was begun before `should_resize` |
| [leaving_destroys_second_checkpoint](leaving_destroys_second_checkpoint.md) | fixed | Ranks that left on notice took a second checkpoint with them |
| [later_open_mpi_loses_repairs](later_open_mpi_loses_repairs.md) | fixed | An Open MPI after 5.0 silently lost the repairs |
| [libfabric_departs_from_manual](libfabric_departs_from_manual.md) | fixed | Atomics, counters and discards departed from libfabric's manual |
| [libfabric_refuses_reserved_range](libfabric_refuses_reserved_range.md) | fixed | `fi_mr_reg` refused a reserved range, and blamed the key |
| [lost_inject_blamed_on_successor](lost_inject_blamed_on_successor.md) | fixed | An inject that a restart lost was counted in the successor's later event |
| [lost_members_number_reaches_new_team](lost_members_number_reaches_new_team.md) | fixed | A send to a lost member succeeded in another team |
| [mpi_bsend_init_sends_other_memory](mpi_bsend_init_sends_other_memory.md) | fixed | A restarted `MPI_Bsend_init` sent many times its data on Open MPI 5.0.11 |
| [mpi_put_of_constant_data_hangs](mpi_put_of_constant_data_hangs.md) | fixed | On Open MPI 5, an `MPI_Put` of read-only data never returned |
| [mpi_small_sends_exhaust_memory](mpi_small_sends_exhaust_memory.md) | fixed | Early small `MPI_Send`s grew the sender without a bound |
| [mpich_mpirun_makes_jobs_of_one](mpich_mpirun_makes_jobs_of_one.md) | fixed | Under MPICH's `mpirun`, every rank silently became a job of one |
| [mpich_rget_completes_early](mpich_rget_completes_early.md) | fixed | On MPICH, an `MPI_Rget` into a sparse datatype completed without its data |
| [mpirun_hangs_after_failed_recv](mpirun_hangs_after_failed_recv.md) | fixed | `sennit mpirun` did not end when `MPI_Recv` lost a machine |
| [mpirun_kills_slower_saver](mpirun_kills_slower_saver.md) | fixed | `sennit mpirun` kills a rank that is saving, once a quicker one has ended |
| [mpirun_outlasts_machine_lost_after_finalize](mpirun_outlasts_machine_lost_after_finalize.md) | fixed | `sennit mpirun` does not end if a machine is lost after `MPI_Finalize` |
| [mpirun_witness_breaks_wrappers](mpirun_witness_breaks_wrappers.md) | fixed | A finished MPI job hangs under `strace -f`, and fails in PID namespaces |
| [nccl_communicators_use_up_port_range](nccl_communicators_use_up_port_range.md) | fixed | NCCL's communicators used up a range of ports of the documented size |
| [mpi_tests_share_session_folder](mpi_tests_share_session_folder.md) | fixed | Tests that started Open MPI 4 at the same time could hang |
| [mpi_second_session_hangs](mpi_second_session_hangs.md) | open | On Open MPI 5, a second session can hang as it starts |
| [mpirun_sends_default_key](mpirun_sends_default_key.md) | fixed | By default, `sennit mpirun` sent the job's key in the clear |
| [mpi_finalize_outlasts_lost_machine](mpi_finalize_outlasts_lost_machine.md) | fixed | An MPI job outlasts a machine that is lost after its last message |
| [open_mpi_4_huge_accumulate_overruns](open_mpi_4_huge_accumulate_overruns.md) | fixed | On Open MPI 4, an accumulate of over 2 GiB crashed its target |
| [ulfm_isendrecv_outlasts_dead_rank](ulfm_isendrecv_outlasts_dead_rank.md) | fixed | Under ULFM, `MPI_Isendrecv` waited for ever for a killed rank |
| [ulfm_window_calls_succeed_at_dead_rank](ulfm_window_calls_succeed_at_dead_rank.md) | fixed | Under ULFM, gets, puts and atomics succeeded at a dead rank |
| [mpich_abi_graph_gets_wrong_edges](mpich_abi_graph_gets_wrong_edges.md) | fixed | With the standard ABI, MPICH's calls were not repaired |
| [ulfm_inter_scatter_crashes_root](ulfm_inter_scatter_crashes_root.md) | fixed | Under ULFM, `MPI_Scatter` on an intercommunicator crashed its root |
| [fortran_hides_what_argument_is](fortran_hides_what_argument_is.md) | partly fixed, and a limit | gfortran 12 describes some arguments only in part |
| [mpirun_succeeds_after_lost_daemon](mpirun_succeeds_after_lost_daemon.md) | fixed | `sennit mpirun` exited with 0 after a daemon died |
| [no_unlisted_peers_stops_join](no_unlisted_peers_stops_join.md) | fixed | With `SENNIT_UNLISTED_PEERS=0`, `join` waited out its timeout |
| [nan_bits_depend_on_length](nan_bits_depend_on_length.md) | fixed | The bits of a reduced NaN depended on the array's length |
| [new_launcher_never_restarts_old_ranks](new_launcher_never_restarts_old_ranks.md) | fixed | A newer `sennit run` ignored `--restart` for ranks of c69290e7 |
| [new_teams_work_is_never_restored](new_teams_work_is_never_restored.md) | fixed | A later job restored a dead team's version |
| [new_teams_message_has_no_sender](new_teams_message_has_no_sender.md) | fixed | A new team's first message came from `kUnlistedPeer` |
| [nccl_accept_outlasts_lost_rank](nccl_accept_outlasts_lost_rank.md) | fixed | NCCL waited for ever for a rank that was lost while it connected |
| [old_torch_commit_fills_wrong_tensor](old_torch_commit_fills_wrong_tensor.md) | fixed | An older commit was restored into the wrong tensor |
| [notice_in_endless_wait_loses_state](notice_in_endless_wait_loses_state.md) | fixed | Two notices in a row lost the checkpoint |
| [notice_leaves_copies_on_one_machine](notice_leaves_copies_on_one_machine.md) | fixed | A save under notice did not outlive one machine |
| [notice_leaves_version_on_one_disk](notice_leaves_version_on_one_disk.md) | fixed | A save under notice left parts on one disk |
| [notice_reaches_other_container](notice_reaches_other_container.md) | fixed | Notice to one launcher made another container's ranks leave |
| [other_users_flows_take_root_port](other_users_flows_take_root_port.md) | fixed | Another user's flows kept a job's root from its port |
| [open_mpi_4_canceled_send_crashes](open_mpi_4_canceled_send_crashes.md) | fixed | On Open MPI 4, `MPI_Cancel` of a send crashed |
| [open_mpi_4_matched_ssend_hangs](open_mpi_4_matched_ssend_hangs.md) | fixed | On Open MPI 4, a synchronous send that `MPI_Mrecv` received never returned |
| [open_mpi_4_osc_rdma_puts_reach_wrong_rank](open_mpi_4_osc_rdma_puts_reach_wrong_rank.md) | fixed | Open MPI 4's `osc/rdma` put data into the wrong rank's window |
| [open_mpi_5_first_recv_outlasts_lost_machine](open_mpi_5_first_recv_outlasts_lost_machine.md) | fixed | On Open MPI 5, the first receive from a rank on a lost machine got no error |
| [open_mpi_5_truncated_ssend_hangs](open_mpi_5_truncated_ssend_hangs.md) | fixed | On Open MPI 5, `MPI_Ssend` waited for ever if its receive was too small |
| [own_folder_counts_as_foreign](own_folder_counts_as_foreign.md) | fixed | A job refused its own folder where owners are mapped |
| [open_mpi_5_truncated_receive_loses_tag](open_mpi_5_truncated_receive_loses_tag.md) | fixed | On Open MPI 5, a truncated receive of any tag reported tag 0 |
| [paused_spare_fails_finished_job](paused_spare_fails_finished_job.md) | fixed | A spare that missed `finish` failed |
| [plain_recover_gives_other_lists](plain_recover_gives_other_lists.md) | fixed | Without `survive`, survivors got different `Recovery`s |
| [python_accumulate_adds_masked_values](python_accumulate_adds_masked_values.md) | fixed | `accumulate` and `atomic` added a masked array's masked values |
| [python_exit_drops_last_write](python_exit_drops_last_write.md) | fixed | Python's exit dropped a checkpoint's last write |
| [python_multiprocessing_exit_fails_others](python_multiprocessing_exit_fails_others.md) | fixed | A rank that was a `multiprocessing` child failed the others' last collective |
| [python_await_needs_free_executor](python_await_needs_free_executor.md) | fixed | An awaited collective waited for the event loop's executor |
| [python_broadcast_skips_record](python_broadcast_skips_record.md) | fixed | `broadcast` left a record of an array unchanged, and refused strided arrays |
| [python_list_changes_its_elements](python_list_changes_its_elements.md) | fixed | A list's elements were changed on their way into an array |
| [python_restarted_drops_confirmed_message](python_restarted_drops_confirmed_message.md) | fixed | `restarted` discarded a message whose send had succeeded |
| [python_scalar_write_ignores_dtype](python_scalar_write_ignores_dtype.md) | fixed | A NumPy scalar of another dtype was written to a remote array as raw bits |
| [python_sum_ignores_shapes](python_sum_ignores_shapes.md) | fixed | Python's `all_reduce` added arrays of different shapes |
| [python_view_of_fields_overwrites_others](python_view_of_fields_overwrites_others.md) | fixed | A view of some fields of a structured array had its other fields overwritten |
| [python_with_swallows_failed_finish](python_with_swallows_failed_finish.md) | fixed | Leaving `with sennit.join(survive=True)` hid a failed `finish` |
| [reader_starves_beside_writer](reader_starves_beside_writer.md) | fixed | A reader starved beside a writer |
| [readers_fill_owners_memory](readers_fill_owners_memory.md) | fixed | A region's owner took 7 MiB for each reader |
| [recover_waits_for_rank_that_failed_for_good](recover_waits_for_rank_that_failed_for_good.md) | fixed | Without `survive`, `recover` waited for a restart that could not come |
| [recovery_drops_pending_write](recovery_drops_pending_write.md) | fixed | A recovery dropped the write that was under way |
| [region_without_proc_hides_bad_page](region_without_proc_hides_bad_page.md) | fixed | Without /proc, a large region with an inaccessible page was accepted |
| [repeated_backup_verifies_old_version](repeated_backup_verifies_old_version.md) | fixed | A second backup by the guide's recipe gave the first |
| [restart_hides_failure_after_finish](restart_hides_failure_after_finish.md) | fixed | `sennit run` exited with 0 although a rank had failed after `finish` |
| [restarts_swap_ports_in_range](restarts_swap_ports_in_range.md) | fixed | Restarted ranks got each other's messages |
| [return_1_gives_readers_bad_key](return_1_gives_readers_bad_key.md) | fixed | One rank's `return 1` ended its readers, and the checkpoint with them |
| [return_1_hangs_surviving_job](return_1_hangs_surviving_job.md) | fixed | A rank that returned 1 from `main` hung a surviving job |
| [run_kills_ranks_after_notice](run_kills_ranks_after_notice.md) | fixed | After notice, `sennit run` killed ranks that were still computing |
| [run_kills_ranks_log_filters](run_kills_ranks_log_filters.md) | fixed | `sennit run` cut a successful job's logs short |
| [run_misreads_shm_as_typed](run_misreads_shm_as_typed.md) | fixed | `sennit run --providers SHM` made every rank wait out `join` |
| [run_obeys_ignored_ctrl_c](run_obeys_ignored_ctrl_c.md) | fixed | Ctrl-C on a script's terminal killed the job in its background |
| [run_reads_padded_numbers_as_octal](run_reads_padded_numbers_as_octal.md) | fixed | `sennit run` read `--node-rank 012` as 10 |
| [run_reports_bystanders_status](run_reports_bystanders_status.md) | fixed | `sennit run` gave a bystander's status |
| [run_takes_bad_numbers](run_takes_bad_numbers.md) | fixed | `sennit run` read `+010` as 8, and took `--restart -1` and `--grace nan` |
| [saves_in_other_order_hang](saves_in_other_order_hang.md) | open | Ranks that disagree about a save hang |
| [short_outage_stops_whole_machine](short_outage_stops_whole_machine.md) | fixed | An outage of a second stopped all large messages to a machine |
| [second_top_calls_ranks_silent](second_top_calls_ranks_silent.md) | fixed | Two `sennit top`s made each other call every rank silent |
| [setting_with_extra_word_is_ignored](setting_with_extra_word_is_ignored.md) | fixed | `SENNIT_PORT_RANGE` and `SENNIT_KEY_FILE` were silently ignored |
| [shrinking_drops_committed_state](shrinking_drops_committed_state.md) | fixed | Shrinking dropped what rank 0 had committed |
| [spares_disks_are_overlooked](spares_disks_are_overlooked.md) | fixed | A job with spares overlooked the version on their disks, and deleted it |
| [split_notice_loses_state](split_notice_loses_state.md) | fixed | Notices on either side of `should_resize` lost the checkpoint |
| [srun_pmix_ends_surviving_job](srun_pmix_ends_surviving_job.md) | fixed | Under `srun --mpi=pmix`, one rank's crash ended a surviving job |
| [stalled_disk_blocks_restore_from_memory](stalled_disk_blocks_restore_from_memory.md) | fixed | A stalled disk held up a restore from memory |
| [stalled_var_tmp_stops_recovery](stalled_var_tmp_stops_recovery.md) | fixed | A stalled /var/tmp held up the whole job's recovery |
| [survey_passes_bad_links](survey_passes_bad_links.md) | fixed | `sennit doctor --survey` passed 30% loss and a black-holed MTU |
| [survive_breaks_torch_func](survive_breaks_torch_func.md) | fixed | `torch.func.grad` crashed |
| [survive_drops_accumulator_hooks](survive_drops_accumulator_hooks.md) | fixed | Survivors lost hooks on autograd's nodes |
| [survive_forgets_bucket_layout](survive_forgets_bucket_layout.md) | fixed | A communication hook got other buckets after a failure |
| [survive_forgets_spawned_generators](survive_forgets_spawned_generators.md) | fixed | A generator spawned other children |
| [survive_hangs_with_tensor_rate](survive_hangs_with_tensor_rate.md) | fixed | A tensor as the rate hung the loop |
| [survive_keeps_draws_of_skipped_batches](survive_keeps_draws_of_skipped_batches.md) | fixed | Skipped batches moved the generators |
| [survive_leaves_scaler_amid_step](survive_leaves_scaler_amid_step.md) | fixed | A scaler killed the survivors |
| [survive_mixes_up_unordered_parameters](survive_mixes_up_unordered_parameters.md) | fixed | Parameters were swapped between layers |
| [survive_notice_kills_loaders_workers](survive_notice_kills_loaders_workers.md) | fixed | Notice that reached a loader's workers crashed their ranks |
| [survive_repeats_model_changes_before_loop](survive_repeats_model_changes_before_loop.md) | fixed | Changes before the loop were repeated |
| [survive_replacement_keeps_removed_hook](survive_replacement_keeps_removed_hook.md) | fixed | A replacement kept a removed hook |
| [survive_scales_rate_in_each_job](survive_scales_rate_in_each_job.md) | fixed | Each later job scaled the rate again |
| [survive_spare_changes_bits](survive_spare_changes_bits.md) | fixed | A spare on another machine changed the weights |
| [survive_splits_array_from_its_view](survive_splits_array_from_its_view.md) | fixed | A failure split an array from its view |
| [survive_triples_commit_at_each_failure](survive_triples_commit_at_each_failure.md) | fixed | Each failure tripled the commit |
| [survive_wraps_model_as_frozen_at_commit](survive_wraps_model_as_frozen_at_commit.md) | fixed | After a failure, `DistributedDataParallel` leaves out what was frozen at the commit |
| [survive_setup_reads_trained_state](survive_setup_reads_trained_state.md) | fixed | After a failure, the code before the loop reads the trained state |
| [batches_reorder_amid_epoch](batches_reorder_amid_epoch.md) | fixed | After a failure, `state.batches` can repeat and drop samples |
| [batches_workers_see_newer_data_set](batches_workers_see_newer_data_set.md) | fixed | After a failure, the workers of `state.batches` see another data set |
| [survive_reorders_sets](survive_reorders_sets.md) | fixed | A set in `State` comes back in another order |
| [survive_replaces_pickled_object](survive_replaces_pickled_object.md) | fixed | With `allow_pickle`, an object is not restored in place |
| [survive_commits_amid_step](survive_commits_amid_step.md) | fixed | A prefetcher made the loop commit amid a step |
| [resume_drops_added_state](resume_drops_added_state.md) | fixed | What a later job added to `State` was never committed |
| [old_folder_repeats_batches](old_folder_repeats_batches.md) | fixed | An earlier folder without a step repeated batches |
| [old_epoch_folder_does_not_resume](old_epoch_folder_does_not_resume.md) | fixed | An earlier folder at an epoch's end did not resume |
| [survive_never_reduces_new_parameters](survive_never_reduces_new_parameters.md) | fixed | After a failure, a new head was never reduced |
| [survive_forgets_wrapper_settings](survive_forgets_wrapper_settings.md) | fixed | After a failure, a wrapper lacked what the loop had set |
| [survive_setup_reads_stale_shared_value](survive_setup_reads_stale_shared_value.md) | fixed | Before the loop, a value that a model shared was stale |
| [shrinking_cannot_copy_pickled_object](shrinking_cannot_copy_pickled_object.md) | fixed | A job that shrinks dies of an object that cannot be copied |
| [survivor_keeps_gradients_off](survivor_keeps_gradients_off.md) | fixed | A failure amid a validation leaves the survivors' gradients turned off |
| [survive_unties_weight_views](survive_unties_weight_views.md) | fixed | A tied view stopped learning |
| [timeout_kills_ranks_at_once](timeout_kills_ranks_at_once.md) | fixed | Under `timeout`, `sennit run` killed its ranks without their 2 s |
| [top_blames_unneeded_rank](top_blames_unneeded_rank.md) | fixed | `sennit top` named a machine for which nobody waited |
| [top_forgets_stopped_machine](top_forgets_stopped_machine.md) | fixed | `sennit top` dropped a stopped machine for which the job still waited |
| [top_shows_only_one_team](top_shows_only_one_team.md) | fixed | `sennit top` showed one team as if it were the whole job |
| [torch_all_to_all_ignores_shapes](torch_all_to_all_ignores_shapes.md) | no bug | Torch's all-to-alls do not compare shapes between ranks, nor do gloo's |
| [torch_overheard_stores_mix](torch_overheard_stores_mix.md) | fixed | Whoever overheard a shared `TCPStore` could mix two jobs |
| [torch_async_sparse_sum_blocks](torch_async_sparse_sum_blocks.md) | fixed | A sparse sum with `async_op=True` blocked |
| [torch_cache_trusts_shared_parent](torch_cache_trusts_shared_parent.md) | fixed | Another user could replace the folder of the compiled back end |
| [torch_callback_waits_for_ever](torch_callback_waits_for_ever.md) | fixed | A callback that waited for a later future hung |
| [torch_failed_exit_passes_for_finished](torch_failed_exit_passes_for_finished.md) | fixed | A rank that ended by `sys.exit(1)` counted as finished |
| [torch_gather_hides_change_from_autograd](torch_gather_hides_change_from_autograd.md) | fixed | An all-gather into a tensor that `backward` needed gave wrong gradients |
| [torch_outage_hides_finished_rank](torch_outage_hides_finished_rank.md) | fixed | A short outage made a finished rank pass for dead |
| [torch_repeated_send_arrives_twice](torch_repeated_send_arrives_twice.md) | fixed | A send that had timed out arrived beside its repetition |
| [teams_miss_their_disks](teams_miss_their_disks.md) | fixed | Teams missed their versions when the machines came back in another order |
| [torch_second_init_ignores_rank](torch_second_init_ignores_rank.md) | fixed | A second default group ignored its ranks |
| [ulfm_allgatherv_succeeds_without_data](ulfm_allgatherv_succeeds_without_data.md) | fixed | Under ULFM, a small `MPI_Allgatherv` succeeded without its data |
| [ulfm_inter_gather_succeeds_without_data](ulfm_inter_gather_succeeds_without_data.md) | fixed | Under ULFM, `MPI_Gather` on an intercommunicator succeeded without its data |
| [ulfm_allreduce_succeeds_with_wrong_sum](ulfm_allreduce_succeeds_with_wrong_sum.md) | fixed | Under ULFM, `MPI_Allreduce` succeeded with a wrong sum |
| [ulfm_job_without_survivors_succeeds](ulfm_job_without_survivors_succeeds.md) | fixed | Under ULFM, `sennit mpirun` exited with 0 when no rank had survived |
| [ulfm_mpirun_kills_scripts_and_succeeds](ulfm_mpirun_kills_scripts_and_succeeds.md) | fixed | After a survived failure, `sennit mpirun` killed the ranks' scripts and exited with 0 |
| [torchrun_restart_joins_dead_root](torchrun_restart_joins_dead_root.md) | fixed | After an early crash, every restart by torchrun hung |
| [ulfm_verdict_waits_for_computing_ranks](ulfm_verdict_waits_for_computing_ranks.md) | fixed | Under ULFM, a lost machine was not reported while most ranks computed |
| [unreadable_disk_gives_older_version](unreadable_disk_gives_older_version.md) | fixed | A stale disk stood in for an unreadable one |
| [unreadable_part_is_deleted_as_lost](unreadable_part_is_deleted_as_lost.md) | fixed | A part that could not be opened was called lost, and deleted |
| [verify_calls_live_folder_lost](verify_calls_live_folder_lost.md) | fixed | `verify` called a running job's checkpoint lost |
| [verify_merges_teams](verify_merges_teams.md) | fixed | `verify` took teams for disks of one checkpoint |
| [verify_skips_emptied_checkpoint](verify_skips_emptied_checkpoint.md) | fixed | `verify` passed over a checkpoint that had lost its version |
| [very_late_root_waits_out_join](very_late_root_waits_out_join.md) | open | A root that starts after a failed rank's launcher has gone waits out its join |

## Reproduced in version 0.3

Of these 103, 102 are fixed and 1 is open.

| bug | kind | state | what happened |
|---|---|---|---|
| [leaver_is_blamed](leaver_is_blamed.md) | wrong answer | fixed | A healthy rank that leaves a failed group is named as the rank that failed |
| [sick_leader_expels_healthy_machines](sick_leader_expels_healthy_machines.md) | lost data | fixed | A leader with a bad link writes the healthy machines off, and the checkpoint is lost |
| [short_outage_loses_checkpoint](short_outage_loses_checkpoint.md) | lost data | fixed | Machines that are away for 4 s are written off on a sick machine's word, and a saved checkpoint is lost |
| [paused_rank_costs_its_machine](paused_rank_costs_its_machine.md) | another promise | fixed | A hung rank and a crashed one get the healthy ranks of their machine written off |
| [python_polling_threads_lose_messages](python_polling_threads_lose_messages.md) | lost data | fixed | Python threads that poll for the same messages lose some, and get others twice |
| [python_put_back_lost](python_put_back_lost.md) | lost data | fixed | Python drops a message whose send succeeded, and says nothing if its sender has restarted |
| [python_unawaited_receive_swallows](python_unawaited_receive_swallows.md) | lost data | fixed | A task that is cancelled before it reaches `await receive` leaves the receive posted, and it swallows a message |
| [python_timeout_keeps_receive](python_timeout_keeps_receive.md) | wrong answer | fixed | The `TimedOut` exception keeps a receive posted that the program has dropped, so messages come out of order |
| [python_next_write_reordered](python_next_write_reordered.md) | wrong answer | fixed | Polling `next_write` with a timeout reports one peer's writes out of order |
| [python_next_write_races_loop](python_next_write_races_loop.md) | wrong answer | fixed | `next_write` reports one peer's writes out of order while an event loop runs in another thread |
| [python_poller_never_sees_death](python_poller_never_sees_death.md) | crash or hang | fixed | A Python program that polls a named peer never learns that it is dead |
| [python_collector_deadlocks_loop](python_collector_deadlocks_loop.md) | crash or hang | fixed | The garbage collector deadlocks an event loop when it frees a receive that was given up |
| [python_asyncio_swallows_signal](python_asyncio_swallows_signal.md) | crash or hang | fixed | A busy asyncio service ignores one SIGTERM in five: the handler's exception is swallowed |
| [mpi_goes_on_after_lost_messages](mpi_goes_on_after_lost_messages.md) | lost data | fixed | After a pause of 13 s, an MPI job loses nine messages, receives later ones in their place, and can exit 0 without a word |
| [finalize_drops_sent_messages](finalize_drops_sent_messages.md) | lost data | fixed | A message whose send succeeded is dropped without a word by MPI_Finalize or fi_close, and the job exits 0 |
| [flush_succeeds_for_lost_inject](flush_succeeds_for_lost_inject.md) | lost data | fixed | `flush` succeeds for a lost inject if another thread has flushed meanwhile |
| [c_wait_all_forgets_failure](c_wait_all_forgets_failure.md) | wrong answer | fixed | C: sennit_request_wait_all, repeated after a timeout, returns SENNIT_OK for a send that failed |
| [mpirun_confirms_unreceived_sends](mpirun_confirms_unreceived_sends.md) | wrong answer | fixed | By default, `sennit mpirun` reports sends as complete that nobody has received |
| [survive_killed_by_exiting_rank](survive_killed_by_exiting_rank.md) | lost data | fixed | A rank that exits in an orderly way takes all of `survive`'s survivors, and the training state, with it |
| [python_interrupt_shifts_collectives](python_interrupt_shifts_collectives.md) | wrong answer | fixed | Ctrl-C in a Python collective that ends within the next 100 ms does not abort the group |
| [alike_by_crc](alike_by_crc.md) | wrong answer | fixed | With `skip_alike`, a rank restores the bytes of another, if both end in their own CRC |
| [python_broadcast_of_buffers](python_broadcast_of_buffers.md) | wrong answer | fixed | Python's `broadcast` succeeds, and leaves a `bytearray` unchanged or cuts the zeros off the end of `bytes` |
| [torch_barrier_overtakes](torch_barrier_overtakes.md) | wrong answer | fixed | torch's `barrier` does not wait for earlier calls, so a script that is right with gloo reads unreduced tensors |
| [survive_forgets_zero_gradients](survive_forgets_zero_gradients.md) | wrong answer | fixed | After a recovery, `survive` skips optimizer updates that a run without faults makes |
| [survive_ignores_resumed_state](survive_ignores_resumed_state.md) | wrong answer | fixed | If the rank that resumed from a file dies as `survive` starts, training silently begins again at step 0 |
| [replaced_rank_still_writes](replaced_rank_still_writes.md) | wrong answer | fixed | A rank that was cut off and restarted elsewhere still writes, adds and sends after `Job::refresh` |
| [replaced_process_still_delivers](replaced_process_still_delivers.md) | wrong answer | fixed | A process that was paused and replaced still delivers messages and atomics |
| [old_life_packet_applied](old_life_packet_applied.md) | wrong answer | fixed | A delayed packet of a peer's old life is applied long after its restart |
| [held_introduction_overwrites](held_introduction_overwrites.md) | wrong answer | fixed | With encryption, a recorded first packet of a dead process is applied at any later time |
| [single_copy_reads_forked_twin](single_copy_reads_forked_twin.md) | wrong answer | fixed | A single copy reads a forked twin of a dead sender, and the receive succeeds with wrong bytes |
| [next_job_joins_the_last](next_job_joins_the_last.md) | wrong answer | fixed | Of two jobs that a script runs one after the other, the second joins the first |
| [replacement_joins_another_job](replacement_joins_another_job.md) | wrong answer | fixed | A replacement joins another job, which has no machine in common with its own |
| [contact_point_talks_to_application](contact_point_talks_to_application.md) | wrong answer | fixed | Under mpirun, a surviving job delivers its own bootstrap messages to the application |
| [restarted_root_joins_nothing](restarted_root_joins_nothing.md) | crash or hang | fixed | A restarted rank 0 "joins" a job of two that does not know it, and hangs |
| [exit_handlers_share_stack_with_peers](exit_handlers_share_stack_with_peers.md) | wrong answer | fixed | Peers read and write the dead stack of `main` while exit handlers run |
| [own_endpoint_serves_at_exit](own_endpoint_serves_at_exit.md) | wrong answer | fixed | A program's own endpoints serve freed memory while its job closes at exit |
| [plugin_serves_regions_at_exit](plugin_serves_regions_at_exit.md) | wrong answer | fixed | Through libfabric, peers read and write freed memory while a process lingers at exit |
| [reply_resent_after_exit](reply_resent_after_exit.md) | wrong answer | fixed | A read succeeds with freed memory if its reply is sent again after the owner's exit |
| [mpirun_puts_reach_wrong_rank](mpirun_puts_reach_wrong_rank.md) | wrong answer | fixed | With the flags that `sennit mpirun` chooses, MPI_Put silently lands in another rank's window; dynamic windows hang |
| [reads_take_effect_out_of_order](reads_take_effect_out_of_order.md) | wrong answer | fixed | A read takes effect after a later read, though FI_ORDER_RAR is advertised: a sequence lock accepts torn records |
| [torch_store_gives_key_away](torch_store_gives_key_away.md) | security hole | fixed | By default anybody who reaches torch's store gets the job's key, and can run code in its ranks |
| [torch_takes_strangers_key](torch_takes_strangers_key.md) | security hole | fixed | With SENNIT_ENCRYPT=1, a torch rank takes its key from whoever writes to torch's store |
| [torch_file_store_leaks_key](torch_file_store_leaks_key.md) | security hole | fixed | Another user reads the key from torch's file store, although the file gets mode 0600 |
| [torch_opens_unguarded_store](torch_opens_unguarded_store.md) | security hole | fixed | Under `sennit run`, the back end for torch opens a TCP port that admits anybody |
| [mpirun_sends_encryption_key](mpirun_sends_encryption_key.md) | security hole | fixed | Under mpirun, the key that encrypts a job crosses the network in the clear |
| [relay_mask_leaks_session_id](relay_mask_leaks_session_id.md) | security hole | fixed | Whoever takes a dead relay's port works out the id of a live session, and speaks in it |
| [restarted_relay_forwards_forgery](restarted_relay_forwards_forgery.md) | security hole | fixed | A stranger alters a message through a relay that has restarted, and its send succeeds |
| [checkpoint_size_overflows_heap](checkpoint_size_overflows_heap.md) | security hole | fixed | A size from a peer makes `Checkpoint::save` overwrite the heap, or run away |
| [all_to_all_size_overflows](all_to_all_size_overflows.md) | security hole | fixed | A bundle's size from a peer makes `all_to_all` write outside its buffer |
| [notice_code_is_trusted](notice_code_is_trusted.md) | wrong answer | fixed | A failure notice with the code 0 makes a collective succeed that has not run |
| [split_crashes_on_wrong_colour](split_crashes_on_wrong_colour.md) | crash or hang | fixed | A wrong list of colours from a peer makes `split` crash |
| [notices_grow_without_bound](notices_grow_without_bound.md) | another promise | fixed | Failure notices for unknown groups are kept for ever |
| [bootstrap_answers_pile_up](bootstrap_answers_pile_up.md) | another promise | fixed | The bootstrap server keeps every answer that a peer does not receive |
| [acks_starve_sends](acks_starve_sends.md) | crash or hang | fixed | Over shared memory, a send never leaves while its peer keeps many operations under way in the other direction |
| [held_message_starves](held_message_starves.md) | crash or hang | fixed | Under backpressure, a multi-receive keeps a posted receive from ever getting its held message |
| [mpi_send_hangs_behind_isends](mpi_send_hangs_behind_isends.md) | crash or hang | fixed | Under `sennit mpirun`, a small MPI_Send or collective hangs for ever behind 2 MiB of MPI_Isends |
| [mpich_isends_hang_at_two_mib](mpich_isends_hang_at_two_mib.md) | crash or hang | fixed | On MPICH, a safe exchange hangs for ever once a rank has started 2 MiB of small MPI_Isends |
| [mpi_isend_blocks_at_queue_limit](mpi_isend_blocks_at_queue_limit.md) | crash or hang | fixed | MPI_Isend and MPI_Irecv block for ever once 32,768 are pending |
| [unmatched_sends_stop_atomics](unmatched_sends_stop_atomics.md) | another promise | fixed | Unmatched messages to many peers stop all atomics, and all sends to other peers |
| [torch_isend_limit](torch_isend_limit.md) | another promise | fixed | torch's `isend` fails with `TryAgain` once 32,768 are pending |
| [deep_send_queue_ends_session](deep_send_queue_ends_session.md) | another promise | fixed | With a deep send queue, a healthy receiver in shared memory ends the session |
| [second_failure_leaves_queue_silent](second_failure_leaves_queue_silent.md) | crash or hang | fixed | A second failure during a recovery leaves the job's queue silent, and the job hangs |
| [crash_during_join_stalls_recovery](crash_during_join_stalls_recovery.md) | crash or hang | fixed | A rank that crashes while it passes the address table on leaves the job stuck until `join` times out |
| [table_carrier_dies](table_carrier_dies.md) | crash or hang | fixed | A rank that dies while it passes the address table on leaves its subtree in `join` until the timeout |
| [replacement_forgotten_by_dead_server](replacement_forgotten_by_dead_server.md) | crash or hang | fixed | A replacement on the first machine is forgotten if the bootstrap server dies after hearing it |
| [restart_needs_first_machines_name](restart_needs_first_machines_name.md) | crash or hang | fixed | Once the first machine's name is gone, no rank can be restarted |
| [minority_waits_for_ever](minority_waits_for_ever.md) | crash or hang | fixed | A minority waits for ever if the majority's machine has rebooted and one flow is broken |
| [counter_wait_outlives_epoch](counter_wait_outlives_epoch.md) | crash or hang | fixed | A survivor that waits on a counter of remote writes never learns of a failure |
| [counter_trywait_sleeps_through](counter_trywait_sleeps_through.md) | crash or hang | fixed | fi_trywait lets a client sleep for ever on a counter that has already reached its value |
| [torch_polled_receive_never_fails](torch_polled_receive_never_fails.md) | crash or hang | fixed | torch's `irecv` from any rank never learns of a death if it is polled with `is_completed` |
| [python_next_event_closed_by_failure](python_next_event_closed_by_failure.md) | another promise | fixed | In a job that survives, Python's `next_event` raises `Closed` after a failure, so the survivors die |
| [python_thread_amid_recover](python_thread_amid_recover.md) | crash or hang | fixed | A Python thread that uses the job while another is in `recover` crashes the process |
| [survive_old_reducer_kills_survivors](survive_old_reducer_kills_survivors.md) | another promise | fixed | A loss tensor that the loop has kept makes `survive`'s survivors die just after the recovery |
| [mpi_ssend_answer_segfaults](mpi_ssend_answer_segfaults.md) | crash or hang | fixed | Without buffered sends, the rank that received an MPI_Ssend dies of a segmentation fault if the sender is paused or cut off |
| [canceled_waiter_crashes](canceled_waiter_crashes.md) | crash or hang | fixed | `pthread_cancel` of a thread that waits in the library wrecks the whole domain |
| [monitor_aborts_without_memory](monitor_aborts_without_memory.md) | crash or hang | fixed | A rank of a surviving job aborts if memory runs out on the monitor's thread |
| [python_counted_operations_leak](python_counted_operations_leak.md) | another promise | fixed | A Python program that waits on counters keeps every buffer that it has ever posted |
| [full_ring_renews_deadline](full_ring_renews_deadline.md) | another promise | fixed | Over shared memory, a large post to a stopped peer starts its deadline anew |
| [small_hello_renews_deadline](small_hello_renews_deadline.md) | another promise | fixed | A partition followed by a one-way black hole fails an operation only after 16 s |
| [starved_session_gives_no_error](starved_session_gives_no_error.md) | another promise | fixed | A path that drops all data, and passes few probes, gives its error after 48 s |
| [own_pause_delays_error](own_pause_delays_error.md) | another promise | fixed | A short pause of the waiting process puts its error off beyond 10 s |
| [hub_error_is_late](hub_error_is_late.md) | another promise | fixed | At a hub, a process whose port is blocked gets its error after more than 10 s |
| [barrier_swallows_silence](barrier_swallows_silence.md) | another promise | fixed | A rank that falls silent straight after `Job::barrier` holds the others' next collective for 17 s |
| [exit_after_barrier_fails_others](exit_after_barrier_fails_others.md) | another promise | fixed | `_exit` after `job.barrier()` can make another rank's barrier fail |
| [only_watcher_takes_news_with_it](only_watcher_takes_news_with_it.md) | another promise | fixed | The news of a silent member is lost with the one rank that was to pass it on |
| [second_failure_delays_collective](second_failure_delays_collective.md) | another promise | fixed | A collective fails only 16 s after a rank fell silent, if a second does so meanwhile |
| [paused_head_holds_news_back](paused_head_holds_news_back.md) | another promise | fixed | A short pause of a machine's first rank keeps a failure from the machine's other ranks |
| [spare_relays_collapse_gather](spare_relays_collapse_gather.md) | another promise | fixed | Spare relays make a gather of 8,000 collapse: 4 of 7,999 messages arrive |
| [slow_root_is_given_up](slow_root_is_given_up.md) | another promise | fixed | In an incast of 999 real senders, a root that is slow but running is given up |
| [overload_gives_up_live_peers](overload_gives_up_live_peers.md) | another promise | fixed | Machines that are slow for each packet give live peers up, with no fault injected |
| [dead_peers_starve_live_ones](dead_peers_starve_live_ones.md) | another promise | fixed | Beside thousands of dead peers, a cut of 4 s gets live peers given up |
| [lapsed_session_stays_awake](lapsed_session_stays_awake.md) | another promise | fixed | The first send after a partition fails, because stale packets kept a dead session from becoming dormant |
| [restart_into_black_hole](restart_into_black_hole.md) | another promise | fixed | A peer that has just started and exchanged a message is given up after 2.2 s of outage |
| [first_adapter_dead](first_adapter_dead.md) | another promise | fixed | Two ranks cannot reach each other while a first adapter is dead, though their second ones work |
| [narrow_path_ignores_detour](narrow_path_ignores_detour.md) | another promise | fixed | A path that drops packets of over 300 bytes fails its session, though a detour works |
| [heavy_loss_gives_up_live_peers](heavy_loss_gives_up_live_peers.md) | another promise | **open** | A live peer is given up where a cut that has a detour meets 30% loss and a pause |
| [dropped_privileges_refuse_peers](dropped_privileges_refuse_peers.md) | another promise | fixed | A process that drops its privileges after opening an endpoint is refused by its own machine |
| [closed_peer_reported_exited](closed_peer_reported_exited.md) | another promise | fixed | A live process that has closed its endpoint is reported as crashed |
| [torch_finished_worker_fails_recv](torch_finished_worker_fails_recv.md) | another promise | fixed | torch's `recv` from any rank fails because a worker has finished normally |
| [mpi_finalize_aborts_listening_rank](mpi_finalize_aborts_listening_rank.md) | another promise | fixed | A rank's ordinary MPI_Finalize aborts a neighbour that has a receive posted for it, which it was going to cancel |
| [close_is_clean_though_unconfirmed](close_is_clean_though_unconfirmed.md) | another promise | fixed | `close` reports `clean()` although a peer never got its last acknowledgement |
| [unused_checkpoint_reported_lost](unused_checkpoint_reported_lost.md) | another promise | fixed | A checkpoint that was made after a recovery, and never saved, is reported lost after one crash |
| [torch_ctrl_c_becomes_runtime_error](torch_ctrl_c_becomes_runtime_error.md) | another promise | fixed | Ctrl-C during DistributedDataParallel's `backward` becomes a `RuntimeError` |
| [ranks_outlive_their_launcher](ranks_outlive_their_launcher.md) | another promise | fixed | Ranks that are started through `timeout` outlive `sennit run` |

## Found since

These were suspected in 0.3, met while fixing it, or found in the fixes by their reviewers.

| bug | state |
|---|---|
| [conformance_race_is_false_alarm](conformance_race_is_false_alarm.md) | fixed |
| [survive_misses_hidden_state](survive_misses_hidden_state.md) | fixed |
| [python_close_drops_landing_message](python_close_drops_landing_message.md) | fixed |
| [survive_misses_plain_changes](survive_misses_plain_changes.md) | fixed |
| [survive_misses_state_outside](survive_misses_state_outside.md) | a limit |
| [counter_with_base_repeats_recovery](counter_with_base_repeats_recovery.md) | fixed |
| [crowded_detour_gives_up_live_peers](crowded_detour_gives_up_live_peers.md) | **open** |
| [dead_peers_starve_on_busy_core](dead_peers_starve_on_busy_core.md) | **open** |
| [exit_serves_freed_memory_in_calls](exit_serves_freed_memory_in_calls.md) | a rule of the interface |
| [expired_wait_fails_new_peer](expired_wait_fails_new_peer.md) | **open** |
| [failed_call_kills_plain_job](failed_call_kills_plain_job.md) | fixed |
| [finish_fails_late](finish_fails_late.md) | fixed |
| [first_adapter_dead_on_irregular_rails](first_adapter_dead_on_irregular_rails.md) | **open** |
| [hub_error_is_late_amid_trouble](hub_error_is_late_amid_trouble.md) | fixed |
| [hub_trusts_any_answer](hub_trusts_any_answer.md) | fixed |
| [loop_slips_after_failed_rank](loop_slips_after_failed_rank.md) | fixed |
| [lossy_sender_slows_the_others](lossy_sender_slows_the_others.md) | fixed |
| [mixed_commands_join_another_job](mixed_commands_join_another_job.md) | fixed |
| [mpi_callback_deadlocks_with_threads](mpi_callback_deadlocks_with_threads.md) | fixed |
| [mpi_receive_outlasts_finalized_rank](mpi_receive_outlasts_finalized_rank.md) | **open** |
| [early_halt_hangs_joining_rank](early_halt_hangs_joining_rank.md) | fixed |
| [early_halt_strands_lagging_rank](early_halt_strands_lagging_rank.md) | fixed |
| [empty_program_counts_as_success](empty_program_counts_as_success.md) | fixed |
| [evicted_notice_hangs_late_maker](evicted_notice_hangs_late_maker.md) | fixed |
| [exit_releases_collective_too_early](exit_releases_collective_too_early.md) | fixed |
| [failed_engine_leaves_receives](failed_engine_leaves_receives.md) | fixed |
| [first_save_outwaits_aborting_rank](first_save_outwaits_aborting_rank.md) | fixed |
| [first_save_outwaits_interrupted_rank](first_save_outwaits_interrupted_rank.md) | fixed |
| [flow_takes_dead_monitors_port](flow_takes_dead_monitors_port.md) | fixed |
| [guard_is_killed_with_ranks](guard_is_killed_with_ranks.md) | fixed |
| [inherited_words_evict_new_ones](inherited_words_evict_new_ones.md) | fixed |
| [mpi_accumulates_are_reordered](mpi_accumulates_are_reordered.md) | fixed |
| [mpi_calls_pass_window_lock](mpi_calls_pass_window_lock.md) | fixed |
| [mpi_flush_local_hangs_behind_other_target](mpi_flush_local_hangs_behind_other_target.md) | fixed |
| [mpi_long_datatype_hangs_with_thread_level](mpi_long_datatype_hangs_with_thread_level.md) | fixed |
| [mpi_nocheck_lock_hangs](mpi_nocheck_lock_hangs.md) | fixed |
| [mpi_whole_window_call_ends_job_for_bystander](mpi_whole_window_call_ends_job_for_bystander.md) | fixed |
| [mpi_window_call_waits_for_third_rank](mpi_window_call_waits_for_third_rank.md) | **open** |
| [mpich_window_outlasts_silent_target](mpich_window_outlasts_silent_target.md) | **open** |
| [new_checkpoint_taken_for_lost](new_checkpoint_taken_for_lost.md) | fixed |
| [open_mpi_5_persistent_send_loses_data](open_mpi_5_persistent_send_loses_data.md) | fixed |
| [open_mpi_5_ssend_takes_anothers_answer](open_mpi_5_ssend_takes_anothers_answer.md) | fixed |
| [open_mpi_5_threads_share_requests](open_mpi_5_threads_share_requests.md) | fixed |
| [privileged_program_traces_anywhere](privileged_program_traces_anywhere.md) | fixed |
| [proof_of_exits_expires](proof_of_exits_expires.md) | fixed |
| [open_mpi_5_adapt_deadlocks_with_threads](open_mpi_5_adapt_deadlocks_with_threads.md) | fixed |
| [open_mpi_5_window_outlasts_silent_rank](open_mpi_5_window_outlasts_silent_rank.md) | partly fixed |
| [proof_ends_with_join_timeout](proof_ends_with_join_timeout.md) | fixed |
| [python_compared_arrays_broadcast](python_compared_arrays_broadcast.md) | fixed |
| [python_own_hash_walks_shared_lists](python_own_hash_walks_shared_lists.md) | fixed |
| [restarted_takes_only_known_life_for_old](restarted_takes_only_known_life_for_old.md) | fixed |
| [slowest_links_give_up_live_peers](slowest_links_give_up_live_peers.md) | **open** |
| [starved_root_is_given_up](starved_root_is_given_up.md) | fixed |
| [strangers_overload_slow_root](strangers_overload_slow_root.md) | **open** |
| [python_lookup_pays_for_whole_table](python_lookup_pays_for_whole_table.md) | fixed |
| [python_numpy_hides_rehearsal_failure](python_numpy_hides_rehearsal_failure.md) | fixed |
| [python_stand_ins_stay_in_caches](python_stand_ins_stay_in_caches.md) | fixed |
| [python_surrogates_merge](python_surrogates_merge.md) | fixed |
| [python_weak_set_swallows_signal](python_weak_set_swallows_signal.md) | fixed |
| [recovered_counter_hangs_wait](recovered_counter_hangs_wait.md) | fixed |
| [replacement_outwaited_by_long_step](replacement_outwaited_by_long_step.md) | fixed |
| [save_returns_unsaved](save_returns_unsaved.md) | fixed |
| [several_adapters_delay_join](several_adapters_delay_join.md) | fixed |
| [split_matches_all_gather](split_matches_all_gather.md) | fixed |
| [survive_cannot_take_back_new_group](survive_cannot_take_back_new_group.md) | fixed |
| [survive_checks_at_warm_up_backward](survive_checks_at_warm_up_backward.md) | fixed |
| [survive_counts_ahead_of_check](survive_counts_ahead_of_check.md) | fixed |
| [survive_check_blind_within_attribute](survive_check_blind_within_attribute.md) | fixed |
| [survive_check_ignores_modes](survive_check_ignores_modes.md) | fixed |
| [survive_checks_at_trial_forward](survive_checks_at_trial_forward.md) | fixed |
| [survive_drops_carried_gradients](survive_drops_carried_gradients.md) | fixed |
| [survive_drops_gradients_for_new_copy](survive_drops_gradients_for_new_copy.md) | fixed |
| [survive_keeps_wrong_second_start](survive_keeps_wrong_second_start.md) | fixed |
| [survive_drops_gradients_of_counted_batches](survive_drops_gradients_of_counted_batches.md) | fixed |
| [survive_restarts_with_frozen_model](survive_restarts_with_frozen_model.md) | fixed |
| [survive_takes_changed_weights_for_step](survive_takes_changed_weights_for_step.md) | fixed |
| [survive_takes_continue_for_top](survive_takes_continue_for_top.md) | fixed |
| [survive_loses_buffers_under_join](survive_loses_buffers_under_join.md) | fixed |
| [survive_loses_other_ranks_buffers](survive_loses_other_ranks_buffers.md) | fixed |
| [survive_misses_plain_attributes](survive_misses_plain_attributes.md) | fixed |
| [survive_repeats_early_counts](survive_repeats_early_counts.md) | fixed |
| [survive_has_no_exact_start](survive_has_no_exact_start.md) | fixed |
| [survive_repeats_code_between_loops](survive_repeats_code_between_loops.md) | fixed |
| [survive_restarts_frozen_at_noted_position](survive_restarts_frozen_at_noted_position.md) | fixed |
| [survive_takes_back_late_position](survive_takes_back_late_position.md) | fixed |
| [survive_takes_back_used_batches](survive_takes_back_used_batches.md) | fixed |
| [taken_port_notices_are_lost](taken_port_notices_are_lost.md) | fixed |
| [unread_message_delays_error](unread_message_delays_error.md) | partly fixed |
| [abort_looks_like_close](abort_looks_like_close.md) | fixed |
| [aborted_save_ends_well](aborted_save_ends_well.md) | fixed |
| [barrier_forgets_earlier_sends](barrier_forgets_earlier_sends.md) | fixed |
| [barrier_forgets_other_groups](barrier_forgets_other_groups.md) | fixed |
| [blocked_signal_makes_exit_a_crash](blocked_signal_makes_exit_a_crash.md) | fixed |
| [bootstrap_server_aborts_without_memory](bootstrap_server_aborts_without_memory.md) | fixed |
| [c_cancel_misses_awaited_request](c_cancel_misses_awaited_request.md) | fixed |
| [candidates_pile_up](candidates_pile_up.md) | fixed |
| [child_hangs_in_exit_after_region](child_hangs_in_exit_after_region.md) | fixed |
| [chosen_key_reaches_new_incarnation](chosen_key_reaches_new_incarnation.md) | fixed |
| [chosen_key_reaches_unmet_successor](chosen_key_reaches_unmet_successor.md) | fixed |
| [close_drops_empty_injects](close_drops_empty_injects.md) | fixed |
| [close_is_clean_for_lost_inject](close_is_clean_for_lost_inject.md) | fixed |
| [close_overruns_its_ten_seconds](close_overruns_its_ten_seconds.md) | fixed |
| [closed_endpoint_forgets_restart](closed_endpoint_forgets_restart.md) | fixed |
| [closed_peer_reported_unreachable](closed_peer_reported_unreachable.md) | fixed |
| [closing_endpoint_bans_successor](closing_endpoint_bans_successor.md) | fixed |
| [collective_hides_loss_from_flusher](collective_hides_loss_from_flusher.md) | fixed |
| [colliding_keys_hang_loading](colliding_keys_hang_loading.md) | fixed |
| [dead_peers_take_all_guesses](dead_peers_take_all_guesses.md) | fixed |
| [dead_peers_take_all_retries](dead_peers_take_all_retries.md) | fixed |
| [dead_senders_grant_stalls_others](dead_senders_grant_stalls_others.md) | fixed |
| [dissector_misses_padded_hello](dissector_misses_padded_hello.md) | fixed |
| [drawn_key_is_refused_after_restart](drawn_key_is_refused_after_restart.md) | fixed |
| [dying_rank_gives_survivors_bad_key](dying_rank_gives_survivors_bad_key.md) | fixed |
| [early_name_reaches_successor](early_name_reaches_successor.md) | fixed |
| [empty_restore_returns_too_early](empty_restore_returns_too_early.md) | fixed |
| [end_report_keeps_memory_open](end_report_keeps_memory_open.md) | fixed |
| [event_wait_outlives_epoch](event_wait_outlives_epoch.md) | fixed |
| [exception_amid_save_kills_plain_job](exception_amid_save_kills_plain_job.md) | fixed |
| [exception_amid_save_kills_survivors](exception_amid_save_kills_survivors.md) | fixed |
| [exit_aborts_when_its_thread_ends](exit_aborts_when_its_thread_ends.md) | fixed |
| [exit_after_finish_fails_call](exit_after_finish_fails_call.md) | fixed |
| [exit_feeds_collective_freed_memory](exit_feeds_collective_freed_memory.md) | fixed |
| [exit_handler_waits_for_ever](exit_handler_waits_for_ever.md) | fixed |
| [exit_handlers_free_served_memory](exit_handlers_free_served_memory.md) | fixed |
| [exit_in_reduction_aborts](exit_in_reduction_aborts.md) | fixed |
| [exit_loses_inject_behind_lost_packet](exit_loses_inject_behind_lost_packet.md) | fixed |
| [exit_loses_inject_behind_send](exit_loses_inject_behind_send.md) | fixed |
| [exit_loses_inject_behind_write](exit_loses_inject_behind_write.md) | fixed |
| [exit_with_two_endpoints_is_slow](exit_with_two_endpoints_is_slow.md) | fixed |
| [expiring_attempt_resets_new_peer](expiring_attempt_resets_new_peer.md) | fixed |
| [failed_rank_leaves_receive_waiting](failed_rank_leaves_receive_waiting.md) | fixed |
| [failed_read_is_counted](failed_read_is_counted.md) | fixed |
| [failed_root_tells_no_latecomer](failed_root_tells_no_latecomer.md) | fixed |
| [fast_clock_admits_old_packet](fast_clock_admits_old_packet.md) | fixed |
| [fence_loses_exiting_peers_inject](fence_loses_exiting_peers_inject.md) | fixed |
| [finish_lost_with_head_and_second](finish_lost_with_head_and_second.md) | fixed |
| [first_adapter_dead_without_table](first_adapter_dead_without_table.md) | fixed |
| [first_saves_share_mark](first_saves_share_mark.md) | fixed |
| [fixed_port_reaches_next_job](fixed_port_reaches_next_job.md) | fixed |
| [fixed_port_silences_healthy_rank](fixed_port_silences_healthy_rank.md) | fixed |
| [float_mode_splits_reduction](float_mode_splits_reduction.md) | fixed |
| [flow_takes_port_of_restart](flow_takes_port_of_restart.md) | fixed |
| [forged_shape_kills_rank](forged_shape_kills_rank.md) | fixed |
| [forged_value_reads_memory](forged_value_reads_memory.md) | fixed |
| [forgotten_group_hangs_sender](forgotten_group_hangs_sender.md) | fixed |
| [forgotten_life_is_not_refused](forgotten_life_is_not_refused.md) | fixed |
| [former_hub_is_asked_without_end](former_hub_is_asked_without_end.md) | fixed |
| [full_trace_disk_kills_survivors](full_trace_disk_kills_survivors.md) | fixed |
| [fuzzers_skip_their_corpus](fuzzers_skip_their_corpus.md) | fixed |
| [held_answer_joins_two_outages](held_answer_joins_two_outages.md) | fixed |
| [held_barrier_misses_failure](held_barrier_misses_failure.md) | fixed |
| [helper_takes_parents_record](helper_takes_parents_record.md) | fixed |
| [hook_on_exit_serves_dead_stack](hook_on_exit_serves_dead_stack.md) | fixed |
| [interrupt_lost_behind_completion](interrupt_lost_behind_completion.md) | fixed |
| [join_hides_version_mismatch](join_hides_version_mismatch.md) | fixed |
| [late_failure_refuses_earlier_call](late_failure_refuses_earlier_call.md) | fixed |
| [late_rank_joins_next_job](late_rank_joins_next_job.md) | fixed |
| [lease_blocks_trace](lease_blocks_trace.md) | fixed |
| [library_serves_while_plugin_lingers](library_serves_while_plugin_lingers.md) | fixed |
| [life_met_elsewhere_is_not_refused](life_met_elsewhere_is_not_refused.md) | fixed |
| [listed_callers_use_up_room](listed_callers_use_up_room.md) | fixed |
| [log_without_reader_kills_survivors](log_without_reader_kills_survivors.md) | fixed |
| [lone_rank_hides_lost_checkpoint](lone_rank_hides_lost_checkpoint.md) | fixed |
| [long_pause_listens_too_briefly](long_pause_listens_too_briefly.md) | fixed |
| [long_timeout_sends_no_keepalive](long_timeout_sends_no_keepalive.md) | fixed |
| [long_wait_fails_restarted_peer](long_wait_fails_restarted_peer.md) | fixed |
| [lost_checkpoint_taken_for_new](lost_checkpoint_taken_for_new.md) | fixed |
| [many_exits_overflow_witness](many_exits_overflow_witness.md) | fixed |
| [marked_chosen_key_reaches_successor](marked_chosen_key_reaches_successor.md) | fixed |
| [mixed_job_takes_any_restart](mixed_job_takes_any_restart.md) | fixed |
| [mpi_barrier_outlasts_silent_rank](mpi_barrier_outlasts_silent_rank.md) | fixed |
| [mpi_bsend_crashes_with_threads](mpi_bsend_crashes_with_threads.md) | fixed |
| [mpi_epoch_at_exit_crashes](mpi_epoch_at_exit_crashes.md) | fixed |
| [mpi_flush_outlasts_silent_target](mpi_flush_outlasts_silent_target.md) | fixed |
| [mpi_get_succeeds_without_data](mpi_get_succeeds_without_data.md) | fixed |
| [mpi_local_copy_drops_tail](mpi_local_copy_drops_tail.md) | fixed |
| [mpi_lock_all_outlasts_silent_holder](mpi_lock_all_outlasts_silent_holder.md) | fixed |
| [mpi_mrecv_drops_data](mpi_mrecv_drops_data.md) | fixed |
| [mpi_old_watch_ends_later_probe](mpi_old_watch_ends_later_probe.md) | fixed |
| [mpi_persistent_send_grows_with_threads](mpi_persistent_send_grows_with_threads.md) | fixed |
| [mpi_preconnect_aborts_in_init](mpi_preconnect_aborts_in_init.md) | fixed |
| [mpi_probe_never_sees_silence](mpi_probe_never_sees_silence.md) | fixed |
| [mpi_recv_waits_for_finalized_rank](mpi_recv_waits_for_finalized_rank.md) | fixed |
| [mpi_send_leaks_datatypes](mpi_send_leaks_datatypes.md) | fixed |
| [mpi_send_stops_other_progress](mpi_send_stops_other_progress.md) | fixed |
| [mpi_sender_grows_with_threads](mpi_sender_grows_with_threads.md) | fixed |
| [mpi_sends_from_wrong_offset](mpi_sends_from_wrong_offset.md) | fixed |
| [mpi_small_sends_stop_other_progress](mpi_small_sends_stop_other_progress.md) | fixed |
| [mpi_ssend_takes_anothers_answer](mpi_ssend_takes_anothers_answer.md) | fixed |
| [mpi_threads_send_anothers_data](mpi_threads_send_anothers_data.md) | fixed |
| [mpi_threads_send_starves](mpi_threads_send_starves.md) | fixed |
| [mpi_truncated_ssend_hangs](mpi_truncated_ssend_hangs.md) | fixed |
| [mpi_wait_waits_for_finalized_rank](mpi_wait_waits_for_finalized_rank.md) | fixed |
| [mpi_win_free_succeeds_for_silent_rank](mpi_win_free_succeeds_for_silent_rank.md) | fixed |
| [mpi_window_call_ends_job_for_bystander](mpi_window_call_ends_job_for_bystander.md) | fixed |
| [mpirun_sends_launchers_key](mpirun_sends_launchers_key.md) | fixed |
| [new_endpoints_mean_life_before_named](new_endpoints_mean_life_before_named.md) | fixed |
| [new_endpoints_never_reach_restarted_peer](new_endpoints_never_reach_restarted_peer.md) | fixed |
| [newcomer_starves_in_flood](newcomer_starves_in_flood.md) | fixed |
| [newcomer_stays_refused](newcomer_stays_refused.md) | fixed |
| [newcomer_waits_for_dead_job](newcomer_waits_for_dead_job.md) | fixed |
| [next_job_joins_after_abrupt_exit](next_job_joins_after_abrupt_exit.md) | fixed |
| [next_job_stands_in_for_missing_rank](next_job_stands_in_for_missing_rank.md) | fixed |
| [notice_lost_with_its_carrier](notice_lost_with_its_carrier.md) | fixed |
| [late_watchers_miss_death](late_watchers_miss_death.md) | fixed |
| [second_exit_hides_first](second_exit_hides_first.md) | fixed |
| [late_maker_hides_exit](late_maker_hides_exit.md) | fixed |
| [stale_notices_fail_new_groups](stale_notices_fail_new_groups.md) | fixed |
| [early_notice_fails_earlier_calls](early_notice_fails_earlier_calls.md) | fixed |
| [old_life_returns_at_floating_address](old_life_returns_at_floating_address.md) | fixed |
| [old_life_ring_applied](old_life_ring_applied.md) | fixed |
| [old_trial_bounces](old_trial_bounces.md) | fixed |
| [older_wait_fails_new_peer](older_wait_fails_new_peer.md) | fixed |
| [open_mpi_5_exits_at_truncation](open_mpi_5_exits_at_truncation.md) | fixed |
| [open_mpi_5_has_no_windows](open_mpi_5_has_no_windows.md) | fixed |
| [open_mpi_5_keeps_faults](open_mpi_5_keeps_faults.md) | fixed |
| [outage_fails_very_slow_root](outage_fails_very_slow_root.md) | fixed |
| [own_pause_slows_hellos](own_pause_slows_hellos.md) | fixed |
| [padding_request_floods](padding_request_floods.md) | fixed |
| [pause_amid_pass_admits_old_packets](pause_amid_pass_admits_old_packets.md) | fixed |
| [paused_contact_point_blocks_replacement](paused_contact_point_blocks_replacement.md) | fixed |
| [paused_head_is_only_watcher](paused_head_is_only_watcher.md) | fixed |
| [paused_rank_finds_server_gone](paused_rank_finds_server_gone.md) | fixed |
| [paused_receiver_peeks_at_old_message](paused_receiver_peeks_at_old_message.md) | fixed |
| [paused_receiver_takes_old_message](paused_receiver_takes_old_message.md) | fixed |
| [paused_tracer_hides_failure](paused_tracer_hides_failure.md) | fixed |
| [pauses_in_turn_block_recovery](pauses_in_turn_block_recovery.md) | fixed |
| [peer_at_reused_address_gets_back_in](peer_at_reused_address_gets_back_in.md) | fixed |
| [port_check_error_is_late_after_pause](port_check_error_is_late_after_pause.md) | fixed |
| [port_check_gives_up_paused_waiter](port_check_gives_up_paused_waiter.md) | fixed |
| [port_checks_overload_slow_hub](port_checks_overload_slow_hub.md) | fixed |
| [privileged_rank_overwrites_any_file](privileged_rank_overwrites_any_file.md) | fixed |
| [privileged_rank_overwrites_open_file](privileged_rank_overwrites_open_file.md) | fixed |
| [python_blocking_coroutine_keeps_timers](python_blocking_coroutine_keeps_timers.md) | fixed |
| [python_cancellation_swallows_gap](python_cancellation_swallows_gap.md) | fixed |
| [python_cancelled_gather_cuts_message](python_cancelled_gather_cuts_message.md) | fixed |
| [python_cancelled_peek_keeps_gap](python_cancelled_peek_keeps_gap.md) | fixed |
| [python_checkpoint_loses_fortran_order](python_checkpoint_loses_fortran_order.md) | fixed |
| [python_checkpoint_resets_field](python_checkpoint_resets_field.md) | fixed |
| [python_checkpoint_splits_shared_arrays](python_checkpoint_splits_shared_arrays.md) | fixed |
| [python_checkpoint_splits_shared_records](python_checkpoint_splits_shared_records.md) | fixed |
| [python_counted_receive_overtakes](python_counted_receive_overtakes.md) | fixed |
| [python_counted_receive_passes_older](python_counted_receive_passes_older.md) | fixed |
| [python_counter_repeats_old_failure](python_counter_repeats_old_failure.md) | fixed |
| [python_cut_misses_reposted_receive](python_cut_misses_reposted_receive.md) | fixed |
| [python_cut_overtakes_returned_message](python_cut_overtakes_returned_message.md) | fixed |
| [python_dropped_buffer_corrupts_message](python_dropped_buffer_corrupts_message.md) | fixed |
| [python_failure_overtakes_last_message](python_failure_overtakes_last_message.md) | fixed |
| [python_forged_buffer_exhausts_memory](python_forged_buffer_exhausts_memory.md) | fixed |
| [python_forged_fortran_array_hangs](python_forged_fortran_array_hangs.md) | fixed |
| [python_gather_believes_length](python_gather_believes_length.md) | fixed |
| [python_gather_stalls_behind_large_message](python_gather_stalls_behind_large_message.md) | fixed |
| [python_gathered_writes_take_quadratic_time](python_gathered_writes_take_quadratic_time.md) | fixed |
| [python_given_up_receive_counts_after_recovery](python_given_up_receive_counts_after_recovery.md) | fixed |
| [python_given_up_receive_hides_cut](python_given_up_receive_hides_cut.md) | fixed |
| [python_given_up_receive_hides_gap](python_given_up_receive_hides_gap.md) | fixed |
| [python_handed_back_message_hides_death](python_handed_back_message_hides_death.md) | fixed |
| [python_honest_keys_refused](python_honest_keys_refused.md) | fixed |
| [python_interrupt_swallows_truncation](python_interrupt_swallows_truncation.md) | fixed |
| [python_late_signal_reorders](python_late_signal_reorders.md) | fixed |
| [python_later_short_receive_cuts_message](python_later_short_receive_cuts_message.md) | fixed |
| [python_message_follows_end_rarely](python_message_follows_end_rarely.md) | fixed |
| [python_moved_claim_loses_message](python_moved_claim_loses_message.md) | fixed |
| [python_moved_claim_swallows_truncation](python_moved_claim_swallows_truncation.md) | fixed |
| [python_numpy_key_unpacks_range](python_numpy_key_unpacks_range.md) | fixed |
| [python_passed_receive_returns_after_end](python_passed_receive_returns_after_end.md) | fixed |
| [python_pause_fails_waiting_turn](python_pause_fails_waiting_turn.md) | fixed |
| [python_peek_shows_early_failure](python_peek_shows_early_failure.md) | fixed |
| [python_polling_tasks_told_in_turn](python_polling_tasks_told_in_turn.md) | fixed |
| [python_refused_collective_revokes](python_refused_collective_revokes.md) | fixed |
| [python_saved_checkpoint_cannot_be_restored](python_saved_checkpoint_cannot_be_restored.md) | fixed |
| [python_second_restart_strands_message](python_second_restart_strands_message.md) | fixed |
| [python_second_wait_shows_early_failure](python_second_wait_shows_early_failure.md) | fixed |
| [python_shared_buffer_overwritten](python_shared_buffer_overwritten.md) | fixed |
| [python_shared_lists_slow_keys](python_shared_lists_slow_keys.md) | fixed |
| [python_short_polls_starve](python_short_polls_starve.md) | fixed |
| [python_signal_lets_thread_overtake](python_signal_lets_thread_overtake.md) | fixed |
| [python_stale_failure_blames_live_peer](python_stale_failure_blames_live_peer.md) | fixed |
| [python_stale_peek_shows_end](python_stale_peek_shows_end.md) | fixed |
| [python_tasks_pass_message_around](python_tasks_pass_message_around.md) | fixed |
| [python_tasks_see_messages_reordered](python_tasks_see_messages_reordered.md) | fixed |
| [python_test_handler_takes_lock](python_test_handler_takes_lock.md) | fixed |
| [python_thread_overtakes_task](python_thread_overtakes_task.md) | fixed |
| [python_truncated_receive_stays_behind](python_truncated_receive_stays_behind.md) | fixed |
| [python_truncation_swallowed](python_truncation_swallowed.md) | fixed |
| [python_replace_gives_receive_other_peers_message](python_replace_gives_receive_other_peers_message.md) | fixed |
| [python_withdrawn_receive_takes_other_peers_message](python_withdrawn_receive_takes_other_peers_message.md) | fixed |
| [races_flood_slow_detour](races_flood_slow_detour.md) | fixed |
| [rank_outwaits_dead_root](rank_outwaits_dead_root.md) | fixed |
| [ranks_act_while_guard_searches](ranks_act_while_guard_searches.md) | fixed |
| [ranks_encrypt_with_sent_key](ranks_encrypt_with_sent_key.md) | fixed |
| [ranks_outlive_launcher_and_guard](ranks_outlive_launcher_and_guard.md) | fixed |
| [rare_probes_delay_error](rare_probes_delay_error.md) | fixed |
| [refresh_cancels_others_save](refresh_cancels_others_save.md) | fixed |
| [refresh_fails_in_link_flap](refresh_fails_in_link_flap.md) | fixed |
| [refresh_takes_no_detour](refresh_takes_no_detour.md) | fixed |
| [refused_restart_mixes_later_jobs](refused_restart_mixes_later_jobs.md) | fixed |
| [rejection_outgrows_packet](rejection_outgrows_packet.md) | fixed |
| [relaunch_comes_too_late](relaunch_comes_too_late.md) | fixed |
| [repeated_pauses_make_hub](repeated_pauses_make_hub.md) | fixed |
| [replacement_admitted_twice](replacement_admitted_twice.md) | fixed |
| [replacement_gets_dropped_part](replacement_gets_dropped_part.md) | fixed |
| [replacement_serves_earlier_loss](replacement_serves_earlier_loss.md) | fixed |
| [restart_before_start_founds_next_job](restart_before_start_founds_next_job.md) | fixed |
| [restart_founds_next_job](restart_founds_next_job.md) | fixed |
| [restart_in_link_flap_takes_loopback](restart_in_link_flap_takes_loopback.md) | fixed |
| [restart_in_place_lists_nobody](restart_in_place_lists_nobody.md) | fixed |
| [restart_outwaits_its_server](restart_outwaits_its_server.md) | fixed |
| [restart_takes_anothers_address](restart_takes_anothers_address.md) | fixed |
| [restarted_bans_newcomer](restarted_bans_newcomer.md) | fixed |
| [restarted_drops_new_lifes_messages](restarted_drops_new_lifes_messages.md) | fixed |
| [restarted_in_place_drops_successors_messages](restarted_in_place_drops_successors_messages.md) | fixed |
| [retry_from_other_terminal_is_refused](retry_from_other_terminal_is_refused.md) | fixed |
| [returning_machine_needs_one_path](returning_machine_needs_one_path.md) | fixed |
| [revocation_takes_last_tag](revocation_takes_last_tag.md) | fixed |
| [revoke_returns_amid_reduction](revoke_returns_amid_reduction.md) | fixed |
| [second_adapter_down_fails_ranks](second_adapter_down_fails_ranks.md) | fixed |
| [second_endpoint_writes_to_successor](second_endpoint_writes_to_successor.md) | fixed |
| [second_insert_drops_injects](second_insert_drops_injects.md) | fixed |
| [second_life_gets_back_in](second_life_gets_back_in.md) | fixed |
| [shared_mark_calls_checkpoint_lost](shared_mark_calls_checkpoint_lost.md) | fixed |
| [shared_mark_hides_loss](shared_mark_hides_loss.md) | fixed |
| [shared_numbers_collide](shared_numbers_collide.md) | fixed |
| [shared_restart_is_missed_or_stale](shared_restart_is_missed_or_stale.md) | fixed |
| [short_outage_joins_last_job](short_outage_joins_last_job.md) | fixed |
| [silent_failure_counts_as_told](silent_failure_counts_as_told.md) | fixed |
| [slow_exit_loses_parked_message](slow_exit_loses_parked_message.md) | fixed |
| [slow_exit_serves_freed_memory](slow_exit_serves_freed_memory.md) | fixed |
| [slow_exit_takes_flag_without_data](slow_exit_takes_flag_without_data.md) | fixed |
| [slow_link_gives_up_live_peers](slow_link_gives_up_live_peers.md) | fixed |
| [slow_loading_is_refused](slow_loading_is_refused.md) | fixed |
| [spared_root_delays_path_search](spared_root_delays_path_search.md) | fixed |
| [sparse_reads_hold_the_lock](sparse_reads_hold_the_lock.md) | fixed |
| [stale_challenges_are_answered](stale_challenges_are_answered.md) | fixed |
| [stale_counter_repeats_recovery](stale_counter_repeats_recovery.md) | fixed |
| [stale_frame_renews_deadline](stale_frame_renews_deadline.md) | fixed |
| [stale_probes_keep_session_awake](stale_probes_keep_session_awake.md) | fixed |
| [stale_round_trip_starves_data](stale_round_trip_starves_data.md) | fixed |
| [stalled_log_stops_recovery](stalled_log_stops_recovery.md) | fixed |
| [stat_opens_any_file](stat_opens_any_file.md) | fixed |
| [stat_reads_unbounded_report](stat_reads_unbounded_report.md) | fixed |
| [static_mpi_goes_on](static_mpi_goes_on.md) | fixed |
| [static_mpich_goes_on](static_mpich_goes_on.md) | fixed |
| [static_open_mpi_keeps_faults](static_open_mpi_keeps_faults.md) | fixed |
| [stranded_minority_strands_majority](stranded_minority_strands_majority.md) | fixed |
| [stranger_stops_count_of_launches](stranger_stops_count_of_launches.md) | fixed |
| [stray_outlives_killed_launcher](stray_outlives_killed_launcher.md) | fixed |
| [struct_sizes_compared_modulo](struct_sizes_compared_modulo.md) | fixed |
| [subgroup_labels_collide](subgroup_labels_collide.md) | fixed |
| [survive_breaks_uneven_buffers](survive_breaks_uneven_buffers.md) | fixed |
| [survive_changes_torchscript_weights](survive_changes_torchscript_weights.md) | fixed |
| [survive_dies_of_shared_key](survive_dies_of_shared_key.md) | fixed |
| [survive_fails_without_fault](survive_fails_without_fault.md) | fixed |
| [survive_forbids_resizing](survive_forbids_resizing.md) | fixed |
| [survive_hangs_on_graph_in_state](survive_hangs_on_graph_in_state.md) | fixed |
| [survive_ignores_torchscript_autocast](survive_ignores_torchscript_autocast.md) | fixed |
| [survive_keeps_half_a_step](survive_keeps_half_a_step.md) | fixed |
| [survive_loses_guarded_changes](survive_loses_guarded_changes.md) | fixed |
| [survive_loses_last_update_of_buffers](survive_loses_last_update_of_buffers.md) | fixed |
| [survive_loses_rank_zeros_buffers](survive_loses_rank_zeros_buffers.md) | fixed |
| [survive_loses_state_that_cannot_be_loaded](survive_loses_state_that_cannot_be_loaded.md) | fixed |
| [survive_loses_state_to_late_object](survive_loses_state_to_late_object.md) | fixed |
| [survive_misjudges_changed_weights](survive_misjudges_changed_weights.md) | fixed |
| [survive_misses_frozen_weights](survive_misses_frozen_weights.md) | fixed |
| [survive_mistakes_batches_for_steps](survive_mistakes_batches_for_steps.md) | fixed |
| [survive_refuses_repeatable_step](survive_refuses_repeatable_step.md) | fixed |
| [survive_rejects_right_start](survive_rejects_right_start.md) | fixed |
| [survive_repeats_change_of_frozen_weights](survive_repeats_change_of_frozen_weights.md) | fixed |
| [survive_repeats_early_changes](survive_repeats_early_changes.md) | fixed |
| [survive_shrinks_to_lesser_state](survive_shrinks_to_lesser_state.md) | fixed |
| [survive_skips_check_of_lost_rank](survive_skips_check_of_lost_rank.md) | fixed |
| [survive_splits_shared_objects](survive_splits_shared_objects.md) | fixed |
| [survive_stands_in_for_model](survive_stands_in_for_model.md) | fixed |
| [survive_takes_back_too_much](survive_takes_back_too_much.md) | fixed |
| [survive_takes_validation_for_step](survive_takes_validation_for_step.md) | fixed |
| [survive_thaws_frozen_layers](survive_thaws_frozen_layers.md) | fixed |
| [suspended_machine_takes_old_packets](suspended_machine_takes_old_packets.md) | fixed |
| [table_has_commands_without_monitors](table_has_commands_without_monitors.md) | fixed |
| [taken_port_hides_distant_exit](taken_port_hides_distant_exit.md) | fixed |
| [taken_port_hides_exit](taken_port_hides_exit.md) | fixed |
| [thread_end_taken_for_exit](thread_end_taken_for_exit.md) | fixed |
| [throwing_rank_lingers](throwing_rank_lingers.md) | fixed |
| [torch_crashed_rank_passes_for_finished](torch_crashed_rank_passes_for_finished.md) | fixed |
| [torch_finished_lone_worker_fails_recv](torch_finished_lone_worker_fails_recv.md) | fixed |
| [torch_inquiries_put_error_off](torch_inquiries_put_error_off.md) | fixed |
| [torch_prefix_check_bypassed](torch_prefix_check_bypassed.md) | fixed |
| [torch_rank_led_to_other_job](torch_rank_led_to_other_job.md) | fixed |
| [torch_refuses_own_store](torch_refuses_own_store.md) | fixed |
| [torch_shared_stores_mix](torch_shared_stores_mix.md) | fixed |
| [torch_stranger_serves_store](torch_stranger_serves_store.md) | fixed |
| [torch_unmet_worker_fails_recv](torch_unmet_worker_fails_recv.md) | fixed |
| [torch_unnamed_stores_mix](torch_unnamed_stores_mix.md) | fixed |
| [torch_wrapped_backward_shows](torch_wrapped_backward_shows.md) | fixed |
| [torch_wrapped_file_stores_mix](torch_wrapped_file_stores_mix.md) | fixed |
| [trailing_packet_overruns_ring](trailing_packet_overruns_ring.md) | fixed |
| [unannounced_life_still_writes](unannounced_life_still_writes.md) | fixed |
| [unmapped_user_waits_for_ever](unmapped_user_waits_for_ever.md) | fixed |
| [unread_failure_counts_as_told](unread_failure_counts_as_told.md) | fixed |
| [unrelated_counts_refuse_job](unrelated_counts_refuse_job.md) | fixed |
| [unused_checkpoint_lost_without_founders](unused_checkpoint_lost_without_founders.md) | fixed |
| [waiting_access_reaches_successor](waiting_access_reaches_successor.md) | fixed |
| [waits_for_core_empty_window](waits_for_core_empty_window.md) | fixed |
| [witness_fills_neighbour_table](witness_fills_neighbour_table.md) | fixed |
| [cut_off_spare_waits_out_join](cut_off_spare_waits_out_join.md) | open |
| [restart_calls_finished_job_failed](restart_calls_finished_job_failed.md) | fixed |
| [top_blames_resting_rank](top_blames_resting_rank.md) | fixed |
| [doctor_misjudges_second_adapter](doctor_misjudges_second_adapter.md) | fixed |
| [raw_clone_repeats_nonces](raw_clone_repeats_nonces.md) | fixed |
| [run_ignores_signals_during_lookup](run_ignores_signals_during_lookup.md) | fixed |
| [notice_turns_crashed_job_into_success](notice_turns_crashed_job_into_success.md) | fixed |
| [job_succeeds_without_crashed_team](job_succeeds_without_crashed_team.md) | fixed |
| [run_restarts_nobody_after_one_is_spent](run_restarts_nobody_after_one_is_spent.md) | fixed |
| [join_misses_hosts_other_address](join_misses_hosts_other_address.md) | open |
| [join_misses_root_machines_other_address](join_misses_root_machines_other_address.md) | open |
| [contact_points_use_up_descriptors](contact_points_use_up_descriptors.md) | fixed |
| [doctor_crashes_on_repeated_adapter](doctor_crashes_on_repeated_adapter.md) | fixed |
| [doctor_says_compatible_builds_refuse](doctor_says_compatible_builds_refuse.md) | fixed |
| [run_ends_running_teams_for_anothers_wait](run_ends_running_teams_for_anothers_wait.md) | open |
| [run_hangs_when_wrapped_rank_needs_terminal](run_hangs_when_wrapped_rank_needs_terminal.md) | open |
| [run_hangs_when_rank_needs_terminal](run_hangs_when_rank_needs_terminal.md) | fixed |
| [dead_rank_is_blamed_on_the_key](dead_rank_is_blamed_on_the_key.md) | fixed |
| [recover_spins_after_lack_of_memory](recover_spins_after_lack_of_memory.md) | open |
| [repeated_recover_reports_nobody](repeated_recover_reports_nobody.md) | fixed |
| [contact_points_take_other_jobs_root](contact_points_take_other_jobs_root.md) | fixed |
| [refresh_fails_for_ever_after_ports_move](refresh_fails_for_ever_after_ports_move.md) | fixed |
| [refresh_writes_off_newest_life](refresh_writes_off_newest_life.md) | fixed |
| [refresh_waits_for_each_lost_rank_in_turn](refresh_waits_for_each_lost_rank_in_turn.md) | fixed |
| [top_is_blind_in_recover_and_finish](top_is_blind_in_recover_and_finish.md) | fixed |
| [top_blames_starved_master](top_blames_starved_master.md) | fixed |
| [worker_takes_coordinators_failure](worker_takes_coordinators_failure.md) | fixed |
| [wrapped_rank_joins_last_job](wrapped_rank_joins_last_job.md) | fixed |
| [written_off_rank_still_writes](written_off_rank_still_writes.md) | fixed |
| [yielding_poller_silences_domain](yielding_poller_silences_domain.md) | fixed |

## Reviews, and what was only suspected

- [promise-check.md](promise-check.md)
- [review-barrier.md](review-barrier.md)
- [review-bindings.md](review-bindings.md)
- [review-bootstrap.md](review-bootstrap.md)
- [review-collectives.md](review-collectives.md)
- [review-core.md](review-core.md)
- [review-ends.md](review-ends.md)
- [review-exits.md](review-exits.md)
- [review-final.md](review-final.md)
- [review-gaps.md](review-gaps.md)
- [review-groups-last.md](review-groups-last.md)
- [review-guard.md](review-guard.md)
- [review-handshake.md](review-handshake.md)
- [review-incarnations.md](review-incarnations.md)
- [review-jobs.md](review-jobs.md)
- [review-last.md](review-last.md)
- [review-launches.md](review-launches.md)
- [review-launches-2.md](review-launches-2.md)
- [review-leaving.md](review-leaving.md)
- [review-lives.md](review-lives.md)
- [review-lives-last.md](review-lives-last.md)
- [review-loops.md](review-loops.md)
- [review-marks.md](review-marks.md)
- [review-membership.md](review-membership.md)
- [review-mpi.md](review-mpi.md)
- [review-next-jobs.md](review-next-jobs.md)
- [review-notices.md](review-notices.md)
- [review-overload.md](review-overload.md)
- [review-parts.md](review-parts.md)
- [review-plugin.md](review-plugin.md)
- [review-plugin-2.md](review-plugin-2.md)
- [review-plugin-3.md](review-plugin-3.md)
- [review-ports.md](review-ports.md)
- [review-python.md](review-python.md)
- [review-python-last.md](review-python-last.md)
- [review-python-values.md](review-python-values.md)
- [review-python-values-2.md](review-python-values-2.md)
- [review-queues.md](review-queues.md)
- [review-receives.md](review-receives.md)
- [review-record-and-stall.md](review-record-and-stall.md)
- [review-release.md](review-release.md)
- [review-new-mechanisms.md](review-new-mechanisms.md)
- [review-replay.md](review-replay.md)
- [review-second.md](review-second.md)
- [review-security.md](review-security.md)
- [review-security-2.md](review-security-2.md)
- [review-snapshots.md](review-snapshots.md)
- [review-successors.md](review-successors.md)
- [review-survivors.md](review-survivors.md)
- [review-suspension.md](review-suspension.md)
- [review-takeover.md](review-takeover.md)
- [review-tests.md](review-tests.md)
- [review-threads.md](review-threads.md)
- [review-timing.md](review-timing.md)
- [review-training.md](review-training.md)
- [review-turns.md](review-turns.md)
- [review-values.md](review-values.md)
- [suspected-bootstrap.md](suspected-bootstrap.md)
- [suspected-membership.md](suspected-membership.md)
- [settled-leads.md](settled-leads.md)
- [suspected-messaging.md](suspected-messaging.md)
- [suspected-plugin.md](suspected-plugin.md)
- [suspected-python.md](suspected-python.md)
- [suspected-timing.md](suspected-timing.md)
- [suspected-torch.md](suspected-torch.md)

## Found in a86206d6 and its fixes

- [mpich_isendrecv_replace_sends_freed_copy](mpich_isendrecv_replace_sends_freed_copy.md) is fixed.
- [small_answers_delay_bound](small_answers_delay_bound.md) is fixed.

// What the state of `sennit.torch.survive` holds comes back exactly: in a survivor, a replacement and a later job.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "scenario/scenario.hpp"

namespace sennit::test {
namespace {

/// Rank 1 is killed in each of these ways of a class of whole_states.py. The first is the control.
Scenario exact(const char* name, const char* loop, const std::vector<std::string>& ways,
               const std::vector<std::string>& versions = {kDebian, kLatestTorch}) {
  return {.name = name,
          .versions = versions,
          .cores = 2,
          .script = fmt::format(R"sh(
            source $here/compare.sh
            job_seconds=60
            trial() {{ compare whole_states "{}+$1 1"; }}
            control trial {}
            each trial {})sh",
                                loop, ways.front(), fmt::join(ways.begin() + 1, ways.end(), " "))};
}

/// Each of these folders of an earlier release must lead to the weights of a run in one piece, in so many rounds.
Scenario older_epochs(const char* name, const std::vector<std::string>& folders) {
  return {.name = name, .cases = folders, .cores = 2, .script = R"sh(
    cp -r $project/tests/job/checkpoint/samples/format-1-torch-epochs/* .
    weights() { OMP_NUM_THREADS=1 must logged job 100 -n 2 -- $python $here/upgraded.py $1 3; has 2 '^weights'; grep '^weights' $log; }
    resumes() { weights $1 >found; has $((2 * $2)) '^round'; must diff expected found; }
    control weights fresh >expected
    control resumes amid 6
    resumes $1 $2
  )sh"};
}

/// Each case has the step at which the job must end, its ranks, and the arguments of older_place.py.
Scenario older_place(const char* name, const std::vector<std::string>& cases) {
  return {.name = name, .cases = cases, .script = R"sh(
    cp -r $project/tests/job/checkpoint/samples/format-1-torch-epochs/* .
    train() { OMP_NUM_THREADS=1 must logged job 100 -n $1 -- $python $here/older_place.py "${@:2}"; }
    control train $2 fresh $4 $([[ $* == *told ]] && echo 64 || echo 0) "${@:6}"
    train "${@:2}"
    has 1 "ends at step $1 and the rate 0.0125"
  )sh"};
}

const Scenarios kTable{
    exact("survive_breaks_torch_func", "Transformed", {"plain", "no_grad", "state"}, {kLatestTorch}),
    exact("survive_drops_accumulator_hooks", "Clipped", {"tensor", "node"}, {kLatestTorch}),
    exact("survive_forgets_bucket_layout", "Quantized", {"fixed_scale", "own_scale"}),
    exact("survive_forgets_spawned_generators", "Noisy", {"drawing", "spawning"}, {kLatestTorch}),
    exact("survive_repeats_model_changes_before_loop", "Prepared", {"filled", "forward", "row"}),
    exact("survive_replacement_keeps_removed_hook", "Thawed", {"asking", "removed"}),
    exact("survive_splits_array_from_its_view", "Replayed", {"tensor", "array"}),
    exact("survive_unties_weight_views", "Tied", {"each_time", "kept"}),
    exact("frozen_parameters_may_have_any_dtype", "Masked", {"float32", "bool", "float8_e4m3fn"}, {kLatestTorch}),

    {.name = "common_recipes_keep_every_bit", .versions = {kDebian, kLatestTorch}, .cores = 2, .script = R"sh(
      train() {
        OMP_NUM_THREADS=1 must logged job 250 -n 3 --restart $(($# - 2)) -- $python $here/recipes.py "$@"
        has $(($# - 2)) 'restarting it'
        has 147 '^weights'
        grep '^weights' $log | sort >$1.weights
      }
      control train calm 14
      each train "killed 14 4 9" "resumed 5" "resumed 14"
      must diff calm.weights killed.weights
      must diff calm.weights resumed.weights
    )sh"},
    // Ranks 0 and 1 are on one machine, and rank 2 is on another with a spare, which takes the place of rank 1.
    // The later job is on a single machine.
    {.name = "common_recipes_keep_every_bit_on_other_machines",
     .versions = {kDebian, kLatestTorch},
     .cores = 3,
     .script = R"sh(
      export OMP_NUM_THREADS=1
      lab 2
      weights() { has 147 '^weights'; grep '^weights' $log | sort; }
      train() {
        for host in 0 1; do
          netlab on $host timeout 250 $sennit run --name $2 -n 4 --nodes 2 --node-rank $host --root h0:$1 --start-with 3 --keep-going \
            $( ((host)) || echo --begin) -- $python $here/recipes.py "${@:2}" &
        done >$log 2>&1
        wait
      }
      control train 7000 calm 14
      control weights >expected
      train 7001 moved 8 4
      must test -e moved.4
      has 147 '^weights'
      must logged job 250 -n 3 -- $python $here/recipes.py moved 14
      has 3 '^begins at step 8'
      weights >found
      must diff expected found
    )sh"},
    {.name = "added_rank_repeats_counts", .script = R"sh(
      trial() { FIRST_SPARE=$1 control logged job 100 -n 3 --start-with $1 -- $python $here/counting.py; control has 3 '^counted'; has 3 '^counted 0 too many'; }
      control trial 3
      trial 2
    )sh"},
    {.name = "survive_hangs_with_tensor_rate", .versions = {kLatestTorch}, .cores = 3, .script = R"sh(
      source $here/compare.sh
      source $project/tests/bindings/torch/paced/paced.sh
      guard=paced
      control compare tensor_rate float+{steps,epochs}" 1"
      compare tensor_rate tensor+{steps,epochs}" 1"
    )sh"},
    {.name = "survive_leaves_scaler_amid_step", .versions = {kLatestTorch}, .cores = 2, .script = R"sh(
      source $here/compare.sh
      ranks=3 job_seconds=50
      control compare mixed_precision "after 1"
      compare mixed_precision "within 1"
    )sh"},
    {.name = "survive_mixes_up_unordered_parameters", .versions = {kDebian, kLatestTorch}, .cores = 2, .script = R"sh(
      export OMP_NUM_THREADS=1
      source $project/tests/bindings/torch/paced/paced.sh
      layers() {
        paced logged job 150 -n 3 -- bash -c 'PYTHONHASHSEED=$((RANK + 1)) exec "$@"' - $python $here/unordered_parameters.py $1
        has 3 '^layers'
        grep '^layers' $log | sort -u >$1
      }
      control each layers plain sorted
      control diff plain sorted
      layers unsorted
      must diff plain unsorted
    )sh"},
    {.name = "survive_triples_commit_at_each_failure", .cores = 2, .script = R"sh(
      trial() {
        OMP_NUM_THREADS=1 must logged job 80 -n 2 --restart 9 -- $python $here/repeated_failures.py $1
        has 5 'restarting it'
        holds "$(awk '/^peak/ { first = first ? first : $3; last = $3 } END { print last - first }' $log)" '<' 100
        has 6 '^peak'
      }
      control trial state
      trial restore
    )sh"},
    {.name = "shrinking_drops_committed_state", .versions = {kDebian, kLatestTorch}, .cores = 2, .script = R"sh(
      trial() {
        logged job 60 -n 3 --keep-going -- $python $here/shrinking.py $1
        has 1 'history 0 1 2 3 4 5 6 7 8 9 and 26 steps in all'
      }
      control trial 2
      trial 0
    )sh"},
    {.name = "old_torch_commit_fills_wrong_tensor", .script = R"sh(
      train() { must logged job 80 -n 1 -- $python $here/later_jobs.py normalized "$@"; }
      resume() { train $1 20; has 1 'begins at step 5 with mean 0.5 and scale 3.0'; has 1 '^weights'; }
      control train new 5
      control resume new
      control cp -r $project/tests/job/checkpoint/samples/format-1-torch-function old
      resume old
    )sh"},
    older_epochs("old_epoch_folder_does_not_resume", {"finished 4", "last-batch 8", "between 4"}),
    older_epochs("old_folder_repeats_batches", {"uncounted 6"}),
    older_place("old_folder_trains_on_dropped_batch",
                {"12 2 finished 270 256 drop_last", "12 2 finished 257 256 drop_last"}),
    older_place("old_folder_on_other_size_loses_place",
                {"18 1 amid 256 128", "16 1 finished 256 256", "9 4 amid 256 128 grows"}),
    older_place("old_folder_refuses_ordinary_epoch_loops",
                {"12 2 finished 256 256 logs", "4 2 stepless 256 0", "11 2 between 256 64 told",
                 "12 2 amid 256 128 told", "13 2 finished 257 255"}),
    // Only the program knows that the scheduler's step belongs to the batch, and so has been made.
    {.name = "old_folder_steps_scheduler_twice", .script = R"sh(
      cp -r $project/tests/job/checkpoint/samples/format-1-torch-epochs/finished .
      train() { OMP_NUM_THREADS=1 logged job 100 -n 2 --grace 1 -- $python $here/older_place.py $1 256 $2 updates "${@:3}"; }
      control train fresh 0
      ! train finished 256 unsaid || fail "it has guessed"
      has + 'RuntimeError: .*end_older_epoch='
      must train finished 256
      has 1 "ends at step 12 and the rate 0.025"
    )sh"},
    // A job of one rank looks at the model while one of two waits in step 5, and again when that has ended.
    {.name = "survive_without_a_round_takes_folder", .cores = 2, .script = R"sh(
      look() { must logged job 150 -n ${3:-1} -- $python $here/anchored.py $1 0; has ${3:-1} "^begins at step $2"; }
      has_version() { compgen -G "$1/checkpoint-sennit.torch/version-[67].*.durable" >/dev/null; }
      trial() {
        PAUSE_UNTIL=$1.go job 300 -n 2 -- $python $here/anchored.py $1 10 >$1.log 2>&1 &
        control within 150 has_version $1
        $2 $1 '[45]'
        touch $1.go
        must wait $!
        has 0 Warning $1.log
        cp -r $1 $1.before
        look $1 10
        must diff -r $1.before $1
      }
      control trial alone true
      trial watched look
      look watched 10 2
      must diff -r watched.before watched
    )sh"},
    // Two machines have their own disks, which are replaced in turn between jobs.
    {.name = "training_folder_decays_on_own_disks", .cores = 2, .script = R"sh(
      lab 2
      mkdir scratch disk{0,1}
      train() {
        for host in 0 1; do
          netlab on $host unshare -m sh -c 'mount --bind "$0" "$tmp/scratch" && exec "$@"' $tmp/disk$host timeout 150 \
            $sennit run --name job$1 -n 2 --nodes 2 --node-rank $host --root h0:$((7000 + $1)) -- \
            $python $here/anchored.py $tmp/scratch/run $(($1 + 5)) &
        done >$log 2>&1
        wait
        has 2 "^begins at step $1 with the anchor 0.0"
      }
      control train 0
      control rm -r disk0/run; export SENNIT_MAY_LACK_DISKS=1
      control train 5
      control rm -r disk1/run
      train 10
    )sh"},
    {.name = "training_needs_word_for_empty_or_missing_disks", .cores = 2, .script = R"sh(
      unset SENNIT_MAY_START_FRESH PYTHONUNBUFFERED  # The ranks must write whole lines.
      train() { logged job 100 -n 2 --restart 1 -- $python $here/allowing.py "$@"; }
      refused() { ! train $1 4 || fail "it ran"; has 0 '^has made'; has + "^sennit.*$2=True"; }
      refused 01 may_start_fresh
      must train 01 2 may_start_fresh; has 2 'steps 0 1$'
      must train 10 3; has 2 'steps 2$'
      refused 12 may_lack_disks
      must train 12 4 may_lack_disks; has 2 'steps 3$'
    )sh"},
    // The disk is full until step 3 of the first job.
    {.name = "training_folder_lacks_its_beginning", .cores = 2, .script = R"sh(
      control mount --mkdir -t tmpfs -o size=4m tmpfs disk
      train() { must logged job 150 -n 2 -- $python $here/anchored.py "$@"; }
      resume() { train $1 10; has 2 '^begins at step 5 with the anchor 0.0'; }
      control train disk/calm 5 disk/ballast
      control resume disk/calm
      cat /dev/zero >disk/ballast
      control train disk/run 5 disk/ballast
      control has + 'No space left'
      resume disk/run
    )sh"},
    // The first kill comes before the later job has committed.
    {.name = "resume_drops_added_state", .cases = {"older 6", "own 4", "own 10"}, .cores = 2, .script = R"sh(
      train() { OMP_NUM_THREADS=1 logged job 100 -n 2 --restart 1 -- $python $here/upgraded.py "$@"; }
      weights() { must train "$@"; has 2 '^weights'; grep '^weights' $log; }
      if [[ $1 == own ]]; then control train calm 1; else cp -r $project/tests/job/checkpoint/samples/format-1-torch-epochs/amid calm; fi
      cp -r calm killed && cp -r calm nested
      control weights calm 3 average >expected
      control has $([[ $1 == own ]] && echo 16 || echo 12) '^round'
      weights killed 3 average $2 >found
      has 1 'restarting it'
      must diff expected found
      weights killed 3 average >found
      must diff expected found
      ! train nested 3 layer || fail "a new layer was dropped"
      has + 'had no .state.model._modules.average|Linear cannot be committed'
    )sh"},
    // The sample is just what a loop leaves that has deleted the attribute in its first step.
    {.name = "old_folder_revives_deleted_state", .cores = 2, .script = R"sh(
      train() { OMP_NUM_THREADS=1 control logged job 100 -n 2 -- $python $here/upgraded.py $1 $2 deleted; }
      resume() { train $1 3; control has 2 '^attributes'; has 0 '^attributes.*average'; }
      train own 1
      control resume own
      control cp -r $project/tests/job/checkpoint/samples/format-1-torch-epochs/amid older
      ! UNSAID=1 OMP_NUM_THREADS=1 logged job 100 -n 2 -- $python $here/upgraded.py older 3 deleted || fail "it has guessed"
      has + 'RuntimeError: .*added=\["average"\].*deleted=\["average"\]'
      resume older
    )sh"},
    // The sample was trained with AVX2. Without that, torch gives a fresh run other last bits.
    {.name = "upgraded_folder_is_refused_after_new_layer", .cores = 2, .script = R"sh(
      for name in calm killed later; do cp -r $project/tests/job/checkpoint/samples/format-1-torch-parts/best $name; done
      weights() {
        OMP_NUM_THREADS=1 must logged job 100 -n 2 --restart $(($# - 2)) -- $python $here/upgraded_parts.py best "$@"
        has $(($# - 2)) 'restarting it'
        has 2 "^weights .* at step $2,"
        grep '^weights' $log >$1.weights
      }
      control weights fresh 16
      control weights calm 16
      control diff fresh.weights calm.weights
      control weights later 10
      each weights "later 16" "killed 16 12"
      must diff fresh.weights later.weights
      must diff fresh.weights killed.weights
    )sh"},
    {.name = "old_folder_detaches_what_train_sets", .cores = 2, .script = R"sh(
      train() { OMP_NUM_THREADS=1 control logged job 100 -n 2 -- $python $here/upgraded_parts.py mask "$@"; }
      resume() { train $1 16; control has 2 '^weights'; has 2 'with 16 losses'; grep '^weights' $log >$1.weights; }
      train own 7
      control resume own
      control cp -r $project/tests/job/checkpoint/samples/format-1-torch-parts/mask older
      resume older
      must diff own.weights older.weights
    )sh"},
    // Commit 9eaccee6 went on from the sample above, up to step 9, and so left two losses out of the log.
    {.name = "upgraded_folder_detaches_what_train_sets", .cores = 2, .script = R"sh(
      for name in calm killed later; do cp -r $project/tests/job/checkpoint/samples/format-1-torch-5-upgraded $name; done
      weights() {
        OMP_NUM_THREADS=1 must logged job 100 -n 2 --restart $(($# - 2)) -- $python $here/upgraded_parts.py mask "$@"
        has $(($# - 2)) 'restarting it'
        has 2 "^weights .* at step $2, with $(($2 - 2)) losses"
        grep '^weights' $log >$1.weights
      }
      each weights "calm 16" "killed 16 12" "later 11" "later 16"
      must diff calm.weights killed.weights
      must diff calm.weights later.weights
    )sh"},
    // Commit 9eaccee6 wrote the sample, up to step 7.
    {.name = "a_folder_whose_rounds_replaced_a_model_opens_whole", .cores = 2, .script = R"sh(
      cp -r $project/tests/job/checkpoint/samples/format-1-torch-5-replaced older
      train() { OMP_NUM_THREADS=1 logged job 100 -n 2 --restart $(($# - 3)) -- $python $here/upgraded_parts.py "$@"; }
      control train both_hooked fresh 16
      grep '^weights' $log >expected
      ! train hooked older 16 || fail "a hook was dropped"
      has + 'had replaced .state.best., and the new one had the hooks'
      must train both_hooked older 16 8
      has 2 '^weights'
      must diff expected <(grep '^weights' $log)
    )sh"},
    {.name = "survive_scales_rate_in_each_job", .versions = {kDebian, kLatestTorch}, .cores = 2, .script = R"sh(
      train() {
        OMP_NUM_THREADS=1 must logged job 40 -n 2 --restart 1 -- $python $here/later_jobs.py scaled_rate "$@"
        grep '^weights .* rate 0.002$' $log >$1.weights || fail "$1 has another rate"
      }
      control each train "whole 15" "killed 15 5"
      control diff whole.weights killed.weights
      each train "resumed "{5,10,15}
      must diff whole.weights resumed.weights
    )sh"},
    // The first job is killed after the commit that follows its second epoch.
    {.name = "survive_keeps_draws_of_skipped_batches", .versions = {kDebian, kLatestTorch}, .cores = 2, .script = R"sh(
      train() { OMP_NUM_THREADS=1 logged job 40 -n 2 -- $python $here/later_jobs.py limited_epochs "$@"; }
      trial() {
        must train calm$1 $1
        calm=$(grep '^weights' $log)
        ! train killed$1 $1 $((2 * $1)) || fail "nobody was killed"
        must train killed$1 $1
        has 2 "^begins at step $((2 * $1))"
        is "$(grep '^weights' $log)" "$calm"
      }
      control trial 5
      trial 4
    )sh"},
    // Four ranks are on two machines, and a third has two spares.
    {.name = "survive_spare_changes_bits", .cores = 2, .script = R"sh(
      export OMP_NUM_THREADS=1
      source $project/tests/bindings/torch/paced/paced.sh
      lab 3
      # weights NAME PORT HOSTS OPTIONS [VICTIM]
      weights() {
        mkdir $1
        for ((host = 0; host < $3; host++)); do
          netlab on $host timeout 150 $sennit run --name $1 -n $((2 * $3)) --nodes $3 --node-rank $host --root h0:$2 $4 \
            $( ((host == 0 && $3 == 3)) && echo --begin) -- $python $here/spared.py plain $tmp/$1 ${5:-} &
        done >$log 2>&1
        wait
        has 4 '^weights'
        is "$(ls $1 | wc -l)" $(($# - 4))
        grep '^weights' $log | sort >$1.weights
      }
      control paced weights calm 7000 3 "--start-with 4"
      control paced weights restarted 7001 2 "--restart 1" 3
      control diff calm.weights restarted.weights
      paced weights spare 7002 3 "--start-with 4 --keep-going" 3
      must diff calm.weights spare.weights
    )sh"},
    // Fields 2 and 4 of a line are the ids of a rank and of its worker.
    {.name = "survive_notice_kills_loaders_workers",
     .cases = {"USR1", "TERM"},
     .versions = {kDebian, kLatestTorch},
     .script = R"sh(
      trial() {
        OMP_NUM_THREADS=1 $sennit run -n 2 --notice $1 -- $python $here/noticed_workers.py folder$2 >$log 2>&1 &
        must await 100 2 '^rank .* worker'
        kill -$1 $! $(grep '^rank .* worker' $log | cut -d ' ' -f $2)
        wait $!
        is $? 75
      }
      control trial $1 2
      : >$log
      trial $1 2,4
    )sh"},
    {.name = "term_kills_own_loaders_workers", .versions = {kDebian, kLatestTorch}, .script = R"sh(
      trial() {
        : >$log
        OMP_NUM_THREADS=1 $sennit run -n 2 --notice $1 -- $python $here/own_loader.py >$log 2>&1 &
        control await 100 2 '^rank .* worker'
        kill -$1 $(grep '^rank .* worker' $log | cut -d ' ' -f $2) $!
        wait $!
        is $? 75
      }
      control each trial "TERM 2" "USR1 2,4"
      trial TERM 2,4
    )sh"},
};

}  // namespace
}  // namespace sennit::test

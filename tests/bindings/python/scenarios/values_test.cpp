// Values come out of collectives and checkpoints as they went in, and forged ones cost no more than their bytes.
#include "scenario/scenario.hpp"

// ranks SECONDS PROGRAM ARGUMENT... prints what a job of two has printed. $restarts may hold an option of the launcher.
static const std::string kRanks = R"sh(
  ranks() { job $1 -n 2 $restarts -- "$python" "$here/$2" "${@:3}"; }
)sh";

static const sennit::test::Scenarios kTable{
    // A broadcast fills every kind of buffer, or refuses it.
    {.name = "python_broadcast_of_buffers",
     .script = kRanks + "logged ranks 30 broadcast_of_buffers.py; has 2 ended; has 0 WRONG"},

    // A string comes back from all_gather as it was given.
    {.name = "python_surrogates_merge", .script = kRanks + "must ranks 30 surrogates_merge.py >$log; has 1 '^right$'"},

    // Rank 1 claims in `Job.all_gather` that its value has a gigabyte, and sends none of it. That must take none of
    // rank 0's memory.
    {.name = "python_gather_believes_length",
     .script = kRanks + "logged ranks 100 gather_believes_length.py; has 1 'grew by [0-9]{1,2} MB'"},

    // A forged array of four bytes must not keep a rank busy for years.
    {.name = "python_forged_fortran_array_hangs", .script = kRanks + R"sh(
      must ranks 20 forged_fortran_array_hangs.py array; ranks 20 forged_fortran_array_hangs.py 'fortran array'
    )sh"},

    // A forged reference to a checkpoint's buffer must cost no more than its bytes.
    {.name = "python_forged_buffer_exhausts_memory",
     .cases = {"range 10", "names 10", "range 20000000", "names 60000"},
     .script = kRanks + "ranks 20 forged_buffer_exhausts_memory.py $*"},

    // A dataclass must come back from a checkpoint with the values that it was saved with.
    {.name = "python_checkpoint_resets_field", .cases = {"0", "1"}, .script = kRanks + R"sh(
      is "$(ranks 40 checkpoint_resets_field.py $1)" 0.5
    )sh"},

    // An array in Fortran's order comes back in that order.
    {.name = "python_checkpoint_loses_fortran_order", .cases = {"F", "C kill", "F kill"}, .script = kRanks + R"sh(
      is "$(restarts="--restart 1" ranks 60 checkpoint_loses_fortran_order.py $*)" "total 240.0"
    )sh"},

    // An array that a checkpoint's values refer to twice comes back as one object.
    {.name = "python_checkpoint_splits_shared_arrays",
     .cases = {"flat", "nested kill", "flat kill"},
     .script = kRanks + R"sh(
      is "$(restarts="--restart 1" ranks 60 checkpoint_splits_shared_arrays.py $*)" "weight 0.0009765625"
    )sh"},

    // A job that has restored a checkpoint must end with the result of a run without a crash.
    {.name = "python_checkpoint_splits_shared_records", .cases = {"0 1", "1 0", "1 1"}, .script = kRanks + R"sh(
      is "$(restarts="--restart 1" ranks 40 checkpoint_splits_shared_records.py $* | xargs)" "10 10"
    )sh"},

    // What `save` has accepted, `restore` must give back.
    {.name = "python_saved_checkpoint_cannot_be_restored", .script = kRanks + R"sh(
      trial() { restarts="--restart 1" ranks 40 saved_checkpoint_cannot_be_restored.py $* | sort | tail -n 1 >$log; }
      for value in "path 100" "histogram 0"; do trial $value; has 1 '^restored$'; done
      for value in "histogram 300" "path 200"; do trial $value; has 1 '^(restored|refused by save)$'; done
    )sh"},

    // The arrays of writes that were awaited on a counter are freed. The figures are MiB of resident memory.
    {.name = "python_counted_operations_leak", .script = kRanks + R"sh(
      peak() { ranks 40 counted_operations_leak.py $1 | largest; }
      by_request=$(peak request)
      control holds "$by_request" '<' 300
      holds "$(peak counter)" '<' $((by_request + 200))
    )sh"},
};

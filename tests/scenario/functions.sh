# What every scenario's script can call. docs/internals/scenarios.md lists its variables.

# Verdicts. Each ends the script, or the subshell that it is in, unless all is well.

fail() { echo "FAILED: $*" >&2; exit 1; }
# needs WHAT COMMAND...: skips the scenario unless the command succeeds.
needs() { "${@:2}" >/dev/null 2>&1 || { echo "NOTE: skipped, for it needs $1"; exit 77; }; }
# control COMMAND...: a step of the set-up, or a trial without the fault. It runs in a subshell.
control() { ("$@") || { echo "FAILED: the control or set-up '$*'" >&2; exit 2; }; }
must() { "$@" || fail "'$*' ended with $?"; }
# is TEXT GLOB
is() { [[ $1 == $2 ]] || fail "line ${BASH_LINENO[0]}: '$1' is not '$2'"; }
# holds NUMBER OPERATOR NUMBER, as in `holds "$seconds" '<=' 10`. What is no number fails.
holds() {
  [[ "$1 $3" =~ ^-?[0-9.]+\ -?[0-9.]+$ ]] && awk "BEGIN { exit !($1 $2 $3) }" || fail "line ${BASH_LINENO[0]}: not '$1' $2 '$3'"
}

# Tables. A case is a list of words, as in `each trial {shm,udp}" "{send,write}`. Every case must succeed.

# each FUNCTION CASE...: one after the other.
each() {
  local words
  for words in "${@:2}"; do
    echo "== $1 $words"
    ($1 $words) || exit
  done
}
# together FUNCTION CASE...: side by side, each with a $log of its own.
together() {
  local cases=("${@:2}") started=() i worst=0
  for i in "${!cases[@]}"; do
    # Launchers of Open MPI that start at once would race to make one folder.
    (log=$log.$i; : >"$log"; OMPI_MCA_orte_tmpdir_base=$log.mpi $1 ${cases[i]}) >"$log.$i.output" 2>&1 &
    started+=($!)
  done
  for i in "${!cases[@]}"; do
    wait "${started[i]}" || worst=$?
    echo "== $1 ${cases[i]}"
    cat "$log.$i.output"
  done
  ((worst == 0)) || exit $worst
}

# The log, whose end is shown if the script fails. Patterns are those of grep -E.

log=$tmp/log
: >"$log"
trap '(($? == 0)) || [[ ! -s $log ]] || { echo "== the end of the log"; tail -n 60 "$log"; }' EXIT
# logged COMMAND...: replaces the log by the command's output and errors.
logged() { "$@" >"$log" 2>&1; }
# count PATTERN [FILE...] prints how many lines match.
count() { (($# > 1)) || set -- "$1" "$log"; cat "${@:2}" 2>/dev/null | grep -acE -- "$1"; }
# has COUNT PATTERN [FILE...]: a verdict that exactly so many lines match. The count + stands for at least one.
has() {
  local found
  found=$(count "${@:2}")
  [[ $found == "$1" || ($1 == + && $found != 0) ]] || fail "$found lines, and not $1, have '$2'$(echo; tail -n 20 "${3:-$log}")"
}
# A program has said that all is right, none has said WRONG, and none has died of a signal.
all_right() { has 0 'WRONG|signal'; has + ^right; }
# unit_test PROGRAM FILTER: the one GoogleTest case that shows a bug exists and passes, even if it is disabled.
unit_test() { logged "$1" --gtest_also_run_disabled_tests --gtest_filter="$2"; control has 1 "1 test from .* ran"; has 1 "PASSED.* 1 test"; }
# pid_of RANK [FILE] prints the id in the last line "pid RANK ID".
pid_of() { awk -v rank="$1" '$1 == "pid" && $2 == rank { id = $3 } END { print id }' "${2:-$log}"; }
# Prints the largest of the numbers with which the lines of its input begin.
largest() { sort -n | tail -n 1 | cut -d ' ' -f 1; }

# Time limits. A bare number of 20 seconds or more is a guard against a stall, here and in `timeout`: it does not count the
# time that others took from the scenario's cores. A smaller number, or one with a unit as in 25s, keeps the wall clock.

export GUARD_CLOCK=/tmp/guard-clock PATH=$build/tests/guards/bin:$PATH
control guard-clock 1
# read_clock LIMIT: sets `clock_us` to the time by which that limit is judged.
read_clock() {
  local excused=0
  [[ $1 == *s ]] || (($1 < 20)) || read -r excused <"$GUARD_CLOCK"
  clock_us=$((${EPOCHREALTIME/[.,]/} - excused))
}
# within SECONDS COMMAND...: repeats the command until it succeeds, and returns whether it did.
within() {
  local clock_us end
  read_clock "$1"
  end=$((clock_us + ${1%s} * 1000000))
  until "${@:2}"; do read_clock "$1"; ((clock_us < end)) || return; sleep 0.05; done
}
# await SECONDS COUNT PATTERN [FILE...]: returns whether at least so many lines matched in time.
await() { within "$1" has_reached "${@:2}"; }
has_reached() { (($(count "${@:2}") >= $1)); }

# Jobs.

# job SECONDS OPTION... -- PROGRAM...: `sennit run` with a time limit.
job() { timeout -k 3 "$1" "$sennit" run "${@:2}"; }
quiet_job() { SENNIT_INTERFACE=lo SENNIT_LOG=off job "$@"; }
netlab() { "$netlab" "$@"; }
# lab HOSTS [PROFILE]
lab() { control netlab up "$@"; }
# machines HOSTS PORT SECONDS OPTION... -- PROGRAM...: starts a job's launcher on each of the lab's first hosts, in the
# background, and lists them in `launchers`. 0 seconds are no limit.
machines() {
  local host limit=()
  [[ $3 == 0 ]] || limit=(timeout "$3")
  launchers=()
  for ((host = 0; host < $1; host++)); do
    "$netlab" on $host "${limit[@]}" "$sennit" run --nodes "$1" --node-rank $host --root "h0:$2" "${@:4}" &
    launchers+=($!)
  done
}
# pair SECONDS OPTION... -- PROGRAM...: a logged job of two ranks on loopback, each of which may outlive the other.
pair() { SENNIT_INTERFACE=lo logged job "$1" -n 2 --keep-going "${@:2}"; }
# py SECONDS FILE ARGUMENT...: runs a Python program of the scenario's folder with a time limit.
py() { timeout -k 2 "$1" "$python" "$here/$2" "${@:3}"; }

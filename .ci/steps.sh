# Runs the steps of `stages` for .ci/run, whatever becomes of the others, and keeps their logs and verdicts.

record=build-ci

begin_record() {
  rm -rf $record
  mkdir $record
  trap 'trap - INT TERM; kill 0' INT TERM
}

is_wanted() { [[ " ${stages[*]} " == *" $1 "* ]]; }

# steps KIND STAGE...: runs the function KIND_STAGE of each stage that is wanted, has one, and has not failed yet.
steps() {
  local stage began status
  for stage in "${@:2}"; do
    is_wanted "$stage" && [[ ! -e $record/$stage.failed ]] && declare -F "$1_$stage" >/dev/null || continue
    began=$SECONDS
    echo "== $1 $stage begins at $began s; its log is $record/$1-$stage.log"
    (set -e; "$1_$stage") >"$record/$1-$stage.log" 2>&1 </dev/null
    status=$?
    echo "$1 $((SECONDS - began)) s" >>"$record/$stage.times"
    if ((status == 0)); then
      touch "$record/$stage.$1"
    else
      ln -s "$1-$stage.log" "$record/$stage.failed"
    fi
    echo "== $1 $stage ended with $status at $SECONDS s"
  done
}

# on_cores "CORE..." COMMAND...: confines this shell to those cores, and runs the command.
on_cores() {
  local JOBS
  export JOBS=$(wc -w <<<"$1")
  taskset -cp "${1// /,}" $BASHPID >/dev/null && "${@:2}"
}

# A stage has passed only if its last step has said so.
has_passed() {
  if declare -F "try_$1" >/dev/null; then [[ -e $record/$1.try ]]; else [[ -e $record/$1.compute ]]; fi
}

# Prints the end of each log, with the failed ones last, and then a line for each stage. Fails if any stage has.
summarize() {
  local stage failed=0 verdict
  for stage in "${stages[@]}"; do
    [[ ! -e $record/$stage.try ]] || { echo "== $stage"; sed -n '/% tests passed/,$p' "$record/try-$stage.log"; }
  done
  for stage in "${stages[@]}"; do
    has_passed "$stage" || { echo "== $stage FAILED"; grep -avE '^ +Start +[0-9]+:| Passed +[0-9.]+ sec$' "$record/$stage.failed" | tail -n 2000; }
  done
  echo "== summary, after $SECONDS s"
  for stage in "${stages[@]}"; do
    verdict=passed
    has_passed "$stage" || verdict=FAILED failed=$((failed + 1))
    printf '%-8s %s (%s)\n' "$stage" $verdict "$(paste -sd , "$record/$stage.times" | sed 's/,/, /')"
    [[ $verdict == passed ]] || sed -n 's/^\(FAILED after .*\)/         \1/p' "$record/$stage.failed"
  done
  echo "stages: $((${#stages[@]} - failed)) passed, $failed failed"
  ((failed == 0))
}

# Runs the programs that are built on trial.py.
export OMP_NUM_THREADS=1

# weights PROGRAM CASE VICTIM...: trains on $ranks ranks within $job_seconds and under $guard, and prints what they end with. No other rank may die.
weights() {
  local marks log flags=(--restart $(($# - 2))) finishers=${ranks:-2}
  marks=$(mktemp -d) log=$marks.log
  [[ $2 != *shrink* ]] || flags=(--keep-going) finishers=$((finishers - ($# - 2)))
  ${guard:-} logged job "${job_seconds:-100}" -n "${ranks:-2}" "${flags[@]}" -- "$python" "$here/$1.py" "$2" "$marks" "${@:3}"
  has $finishers '^weights'
  has 0 'exited with status'
  is "$(ls "$marks" | wc -l)" $(($# - 2))
  grep '^weights' "$log" | sort
}

# compare PROGRAM "CASE VICTIM..."...: each rank must end with the same bits with these kills as with none.
compare() {
  local trial calm struck
  for trial in "${@:2}"; do
    calm=$tmp/$1.${trial%% *}
    [[ -e $calm ]] || control weights "$1" "${trial%% *}" >"$calm"
    struck=$(weights "$1" $trial) || exit
    echo "$trial:" $struck
    [[ $(<"$calm") == "$struck"* ]] || fail "without a fault: $(<"$calm")"
  done
}

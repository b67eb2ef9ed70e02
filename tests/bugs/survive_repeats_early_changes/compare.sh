# compare "KIND VICTIM..."... runs each such loop of $program, or else of train.py, with and without its kills, and fails unless the weights agree.
weights() {
  OMP_NUM_THREADS=1 timeout -k 3 100 "$sennit" run -n 2 --restart $(($# - 2)) -- "$python" "${program:-$here/../survive_repeats_early_changes/train.py}" "$@" 2>"$2.errors" |
    grep ^weights || grep -m1 -o '[A-Za-z]*Error: .\{0,60\}' "$2.errors"
}
compare() {
  local wrong=() trial kind victims folder struck
  for trial; do
    read -r kind victims <<<"$trial"
    folder=$(mktemp -d -p "$tmp") && mkdir "$folder"/{calm,struck}
    weights $kind "$folder/calm" >"$folder/result" &
    struck=$(weights $kind "$folder/struck" $victims)
    wait
    echo "$kind: $(<"$folder/result") without a fault, $struck with"
    [[ $struck != weights* || $(ls "$folder/struck" | wc -l) == $(wc -w <<<"$victims") ]] || exit 2
    [[ $struck == weights* && $struck == "$(<"$folder/result")" ]] || wrong+=($kind)
  done
  echo "loops that died or gave other weights: ${wrong[*]:-none}"
  ((${#wrong[@]} == 0))
}

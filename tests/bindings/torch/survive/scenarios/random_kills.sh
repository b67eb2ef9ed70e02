# random_kills.sh KIND KILLS: kills ranks of random_kills.py at random instants, and compares all ranks' bits with those
# of a run without faults. Every third kill takes a second rank with it, before or during the recovery.
export OMP_NUM_THREADS=1
RANDOM=${SEED:=$SRANDOM}
echo "SEED=$SEED"
mkdir struck calm
# Each recovery starts an interpreter, so the total time would measure the machine. Each, and the end, has a guard.
"$sennit" run -n 3 --restart "$2" -- "$python" "$here/random_kills.py" "$1" struck >"$log" 2>&1 &
launcher=$!
has_ended() { ! kill -0 $launcher 2>/dev/null; }

declare -A killed
is_ready() {
  local rank id
  for rank in 0 1 2; do
    id=$(cat struck/ready.$rank 2>/dev/null) && [[ $id && -z ${killed[$id]:-} ]] || return
  done
}
# strike RANK MILLISECONDS: kills it at some time within so many.
strike() {
  local id
  sleep "$((RANDOM % $2))e-3"
  id=$(<struck/pid.$1)
  kill -KILL "$id" || fail "rank $1 had died by itself"
  killed[$id]=1 kills=$((kills + 1))
}
for ((round = 1, kills = 0; kills < $2; round++)); do
  within 60 is_ready || fail "the job has not recovered from kill $kills"
  strike $((victim = RANDOM % 3)) 600
  ((round % 3 || kills == $2)) || strike $(((victim + 1) % 3)) 2000
done
touch struck/stop
within 60 has_ended || fail "the job has not ended after its last kill"
wait $launcher || fail "the job has failed"
grep -B 40 -P '^(?!.*signal 9).*restarting it' "$log"  # Why a rank has ended by itself.
has "$2" 'restarting it'
has 3 '^rank . ends'
epochs=$(awk '/^rank 0 ends/ { print $5 }' "$log")
holds "$epochs" '>' 2
job 200 -n 3 -- "$python" "$here/random_kills.py" "$1" calm "$epochs" | sort | tee expected
is "$(grep '^rank . ends' "$log" | sort)" "$(<expected)"

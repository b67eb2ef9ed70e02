# Runs the example of ULFM on four hosts that lose packets.

. "$here/mpi.sh"
from=$project/examples/mpi compile stencil -O2 "$here/programs/held_stencil.c"
lab 4 lossy
shape=(${shape:-10000 256})
touch struck
expected=$(timeout 60 mpirun --with-ft ulfm -np 1 "$program" "${shape[@]}" | grep -o 'checksum .*')
control is "$expected" 'checksum ?*'

ranks_on() { netlab on "$1" pgrep -x stencil; }
signal_ranks() { netlab on "$2" kill "-$1" $(ranks_on "$2"); }

# stencil SURVIVORS FAULT...: a verdict that the job goes on within 10 s of the fault, and succeeds with the answer that
# one rank gets without Sennit.
stencil() {
  local slots=${slots:-1} job began
  : >"$log"
  rm -f struck
  logged across 90 "h0:$slots,h1:$slots,h2:$slots,h3:$slots" --with-ft ulfm --mca mpi_yield_when_idle 1 \
    -np $((4 * slots)) "$program" "${shape[@]}" &
  job=$!
  control await 30 1 '^started'
  sleep "0.$((RANDOM % 4))$RANDOM"
  "${@:2}"
  began=$EPOCHREALTIME
  touch struck
  if (($1 < 4 * slots)); then
    await 30 1 "^going on .* with $1 ranks" || fail "the job has not gone on"
    seconds=$(awk "BEGIN { print $EPOCHREALTIME - $began }")
    echo "the job went on after $seconds s"
    holds "$seconds" '<=' 10
  fi
  wait $job || fail "the job ended with status $?"
  has 1 '^finished'
  has 1 "^finished with $1 ranks: $expected"
}

# Cuts the last of three hosts off while only rank 0 calls MPI.

. "$here/mpi.sh"
compile busy_workers
lab 3

# lose_last_host SIZE HOSTS RANK...: a verdict that the receives from those ranks fail within 10 s.
lose_last_host() {
  local began
  logged across 90 "$2" $flags --mca mpi_yield_when_idle 1 -np "$1" "$program" "${@:3}" &
  control await 40 "$1" ^started
  netlab cut 2
  touch cut
  began=$EPOCHREALTIME
  await 30 1 "^$(($# - 2)) failed" || fail "rank 0 still waits"
  holds "$(awk "BEGIN { print $EPOCHREALTIME - $began }")" '<=' 10
}

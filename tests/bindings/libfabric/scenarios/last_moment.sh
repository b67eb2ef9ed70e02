# Strikes the second of two ranks just before the job would end.

. "$here/mpi.sh"
compile last_small_send
export OMPI_MCA_mpi_yield_when_idle=1
lab 2

# last_moment STATUS FAULT [ARGUMENT]: a verdict that the command ends by itself within 30 s, with a status that matches.
last_moment() {
  local status
  rm -f go
  : >"$log"
  logged across 30s h0,h1 -np 2 "$program" "${@:3}" &
  control await 20 2 ^started
  sleep 1 # The barrier's last messages are acknowledged.
  case $2 in
    cut) control netlab cut 1 ;;
    KILL | STOP) control netlab on 1 kill "-$2" "$(netlab on 1 pgrep -n last_small)" ;;
  esac
  touch go
  wait $!
  status=$?
  [[ $status == $1 && $status != 124 && ($status != 137 || $2 == KILL) ]] || fail "status $status"
}

# Ends jobs of three hosts in all sorts of ways.

. "$here/mpi.sh"
compile endings
export OMPI_MCA_mpi_yield_when_idle=1
# A rank's script, which takes longer to save its results than mpirun gets to end.
printf '#!/bin/sh\n"$@" || exit\nsleep 4\n[ ! -e slow_disk ] || sleep 30\necho saved\n[ ! -e disk_is_full ] || exit 7\n' >"$tmp/script"
chmod +x "$tmp/script"

# Faults.
signal() { netlab on "$2" kill "-$1" "$(netlab on "$2" pgrep -n -x endings)"; }
kill_daemon() { netlab on 1 kill -KILL "$(netlab on 1 pgrep -n -x 'orted|prted|hydra_pmi_proxy')"; }
shrinks() { await 30 1 ^shrunk || fail "the job has not gone on"; }

# ends STATUS HOW FAULT: a verdict that `sennit mpirun` ends by itself, with a status that matches. FAULT is bash, and
# comes once the ranks have started. $ulfm, $script and $slots change the job.
ends() {
  local slots=${slots:-1} job status
  export NETLAB=lab$BASHPID
  cd "$(mktemp -d)" && lab 3
  SECONDS=0
  TMPDIR=$PWD logged across 60 "h0:$slots,h1:$slots,h2:$slots" ${ulfm:+--with-ft ulfm} -np $((3 * slots)) \
    ${script:+"$tmp/script"} "$program" "$2" $ulfm &
  job=$!
  control await 40 $((3 * slots)) ^started
  eval "$3"
  touch go
  wait $job
  status=$?
  echo "status $status"
  [[ $status == $1 && $SECONDS -lt 60 ]] || fail "status $status after $SECONDS s$(echo; tail -n 20 "$log")"
  has 0 'WRONG|go through the plug-in'
}

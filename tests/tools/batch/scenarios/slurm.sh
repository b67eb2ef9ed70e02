# A real Slurm, with its controller on the lab's host 0 and a node on each of the others. It finds a node down in 10 s.

export HOME=$tmp SLURM_CONF=$tmp/slurm/slurm.conf
unset SENNIT_KEY SENNIT_JOB_NAME SENNIT_MAY_START_FRESH SENNIT_MAY_GROW SENNIT_MAY_SHRINK
farm=("$python" "$project/examples/python/farm.py")

# cluster NODES
cluster() {
  needs Slurm test -x /usr/sbin/slurmctld
  mkdir slurm
  lab $(($1 + 1))
  CREDENTIAL_SECONDS=20 MESSAGE_SECONDS=10 control "$project/tests/support/start-slurm" 1 "$1" SlurmdTimeout=10 \
    JobCompType=jobcomp/filetxt JobCompLoc="$tmp/slurm/record" SchedulerParameters=sched_interval=1,batch_sched_delay=0
}
slurm() { netlab on 0 "$@"; }
# submit OPTION... -- ARGUMENT...: the example's script, as job 1. Its output is the log.
submit() {
  local options=()
  while [[ $1 != -- ]]; do options+=("$1"); shift; done
  control slurm sbatch --output "$log" "${options[@]}" "$project/examples/slurm/survive.sbatch" "${@:2}"
}
field() { slurm squeue --noheader --states=all --jobs 1 --Format "$1:0"; }
has_ended() {
  case $(field State) in
    # A requeued job would wait. If it started in the second of its requeue, its nodes would take it for the last run.
    PENDING) sleep 2; slurm scontrol update JobId=1 StartTime=now; return 1 ;;
    COMPLETED | FAILED | CANCELLED | TIMEOUT | NODE_FAIL) ;;
    *) return 1 ;;
  esac
}
# ends STATE REQUEUES: a verdict on Slurm's record.
ends() {
  within 200 has_ended
  local record="$(field State) $(field RestartCnt)"
  [[ $record == "$*" ]] || fail "the job is $record, and not $*$(echo; tail -n 25 slurm/slurm*.log)"
}

# Faults.
signal_rank() { control netlab on "$2" kill "-$1" "$(netlab on "$2" pgrep -n -x "${3:-python3}")"; }
# lose HOST: it falls silent, and its processes are gone.
lose() { control netlab cut "$1"; control kill -KILL "$(<"/run/netlab/$NETLAB/h$1.pid")"; }

# start_farm SHOTS OPTION...: returns once some shots are saved.
start_farm() {
  needs "the Python package" "$python" -c 'import sennit'
  shots=$1
  SENNIT_MAY_START_FRESH=1 submit "${@:2}" -- "${farm[@]}" "$tmp/night" "$shots"
  control await 100 2 'shots are saved'
}
# A verdict that the image has each shot once, to the last bit.
has_right_image() {
  must "$python" -c "
import numpy as np
shot = lambda seed: np.rint(np.random.default_rng(seed).normal(size=(200, 300)) * 2**30).astype(np.int64)
assert (np.load('night.npy') == sum(map(shot, range($shots))) / 2**30).all()"
  has 1 "^0 of $shots shots"
  has 0 'news of a task'
}

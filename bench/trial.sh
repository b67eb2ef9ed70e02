# Sourced by a plan: `row SECONDS "CASES" CONTENDER...` runs up to four cases side by side, on eight cores each.
export OPEN_MPI_5=/tmp/ompi OLD=$PWD/../start/build
row() { local s=$1 cases=$2 i=0; shift 2; for c in $cases; do n=$(( $(echo $c | cut -d, -f2 | tr x '*') )); taskset -c $i-$((i+n-1)) python3 bench/trial.py $s $c "$@" > /tmp/row$i 2>&1 & i=$((i+n)); done; wait; cat /tmp/row*; rm /tmp/row*; }
one() { python3 bench/trial.py "$@"; }
echo >> /tmp/turn; TURN=$(wc -l < /tmp/turn)
N=night,4x2,clean; S=$N,--sleep-ms=2; C=$N,--compute-ms=2; A=all-to-all,4x2,clean; P=phases,4x2,clean; L=night,4x2,lossy

# What the scenarios of this folder share.

export OMPI_CC=cc MPICH_CC=cc # conda's mpicc would look for conda's compiler.

# compile NAME [FLAG...] builds programs/NAME.c with this scenario's MPI. $program is then its path.
compile() {
  needs "an MPI and the plug-in" test -n "$(command -v mpicc)" -a -e "$build/lib/libsennit-fi.so"
  program=$tmp/$1
  control mpicc -O1 "${from:-$here/programs}/$1.c" -o "$program" -pthread "${@:2}"
}
# compile_client NAME [FLAG...] does so for a program that calls libfabric itself.
compile_client() {
  needs "the plug-in" test -e "$build/lib/libsennit-fi.so"
  program=$tmp/$1
  control cc -O1 "$here/programs/$1.c" -o "$program" -lfabric "${@:2}"
}

# mpi SECONDS RANKS ARGUMENT...: a job of Open MPI on this machine. The next two say what its idle ranks do.
# $sends may hold the flag that must come first.
mpi() { timeout -k 3 "$1" "$sennit" mpirun $sends -np "$2" --oversubscribe --bind-to none "${@:3}"; }
yielding() { mpi "$1" "$2" --mca mpi_yield_when_idle 1 "${@:3}"; }
spinning() { mpi "$1" "$2" --mca mpi_yield_when_idle 0 "${@:3}"; }

# across SECONDS HOSTS ARGUMENT...: a job on the lab's hosts, such as h0:2,h1:2. $mpirun replaces `sennit mpirun`.
# With $as_by_ssh, the launcher's daemons inherit none of our variables, nor those that $also_dropped names.
across() {
  local flags dropped agent=$tmp/agent$BASHPID
  [[ $as_by_ssh ]] && dropped=$(printf -- '-u %s ' ${!SENNIT_*} ${!FI_*} SENNIT_MPIRUN_KEY{,_OFFER} FI_PROVIDER{,_PATH} FI_SENNIT_{MPI,ANNOUNCE} $also_dropped)
  # The hosts share a file system and have equal process numbers, so each needs a TMPDIR of its own.
  printf '#!/bin/sh\n[ $1 != -x ] || shift\nTMPDIR=$(mktemp -d) exec env %s %s agent "$@"\n' "$dropped" "$netlab" >"$agent"
  chmod +x "$agent"
  case $version in
    MPICH) flags=(-hosts "$2" -launcher ssh -launcher-exec "$agent" -localhost "$(netlab addr 0)") ;;
    OPEN_MPI_5) flags=(--host "$2" --bind-to none --prtemca plm_ssh_agent "$agent" --prtemca plm_ssh_no_tree_spawn 1) ;;
    *) flags=(--host "$2" --bind-to none --mca plm_rsh_agent "$agent" --mca plm_rsh_no_tree_spawn 1 --mca if_base_do_not_resolve 1) ;;
  esac
  nsenter --target "$(<"/run/netlab/$NETLAB/h0.pid")" --net -- \
    timeout -k 3 "$1" ${mpirun:-"$sennit" mpirun} "${flags[@]}" "${@:3}"
}

# without_sennit COMMAND...: the jobs that the command starts by `across` run over TCP.
without_sennit() {
  local over_tcp="mpirun --mca pml ob1 --mca btl tcp,self"
  [[ $version != MPICH ]] || over_tcp="FI_PROVIDER=tcp MPIR_CVAR_CH4_NETMOD=ofi mpirun"
  mpirun="env -u FI_PROVIDER_PATH $over_tcp" "$@"
}

# prints GLOB COMMAND...: a verdict on all that the command writes.
prints() { is "$("${@:2}" 2>&1)" "$1"; }
# says PATTERN COMMAND...: a verdict that a line of its output matches. `passes` also needs it to succeed.
says() { logged "${@:2}"; has + "$1"; }
passes() { logged "${@:2}" || fail "status $? of '${*:2}'$(echo; tail -n 20 "$log")"; has + "$1"; }
# fails_in_time COMMAND...: a verdict that the job is told of a silent rank before its program's alarm rings.
fails_in_time() { says peer_unreachable "$@"; has 0 'signal 14'; }

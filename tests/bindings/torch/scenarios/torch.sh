# What the scenarios of this folder share. Their jobs have no names, as most of torch's have none.
unset SENNIT_JOB_NAME
export OMP_NUM_THREADS=1 GLOO_SOCKET_IFNAME=lo
[[ -z $version ]] || control "$python" -m sennit.torch

# ranks SECONDS COUNT SCRIPT ARGUMENT...
ranks() { logged job "$1" -n "$2" -- "$python" -W ignore::FutureWarning "$here/$3" "${@:4}"; }
# by_variables HOST RANK SIZE ADDRESS PORT SECONDS SCRIPT ARGUMENT...
by_variables() {
  netlab on "$1" env RANK="$2" WORLD_SIZE="$3" MASTER_ADDR="$4" MASTER_PORT="$5" timeout -k 2 "$6" "$python" "$here/$7" "${@:8}"
}

# Another user, who can read only what is published.
stranger=(setpriv --reuid 64001 --regid 64001 --clear-groups)
# publish SCRIPT: copies it and the package into $tmp/public.
publish() { mkdir -p public && cp -rL "$here/$1" "$build/python/sennit" "$build"/lib/libsennit.so.* public && chmod -R a+rX public; }
make_key_file() { mkdir -m 700 "$HOME" "$HOME/.sennit" && umask 077 && openssl rand -hex 32 >"$HOME/.sennit/key"; }
# open_files FOLDER NAME...: anybody may write to these.
open_files() { mkdir -m 1777 "$1" && for name in "${@:2}"; do install -m 666 /dev/null "$1/$name"; done; }

on() { exec nsenter --target "$(<"/run/netlab/$NETLAB/h$1.pid")" --net -- timeout 100 "${@:2}"; }
# named_rank HOST JOB INIT-METHOD RANK
named_rank() { on "$1" "$python" "$here/named_rank.py" "${@:2}"; }
# stays_out STORE-OF-A STORE-OF-B [THE-SAME-AS-THE-STRANGER-KNOWS-THEM...]: a stranger tries to lead A's rank 1 into B.
# A's rank 0 is on host 0. B's is on the host of its store, and A's rank 1 on host 1.
stays_out() (
  control publish stranger_copies_entry.py
  named_rank 0 A "$1" 0 >a.out 2>&1 &
  trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT
  named_rank "$([[ $2 == *0.2:* ]] && echo 1 || echo 0)" B "$2" 0 >b.out 2>&1 &
  : >stranger.out
  on 1 env -i "${stranger[@]}" "$python" public/stranger_copies_entry.py "${4:-$2}" "${3:-$1}" >stranger.out 2>&1 &
  await 60 1 ready stranger.out
  (IS_SLOW=1 named_rank 1 A "$1" 1) >victim.out 2>&1
  has 0 "is in job" victim.out b.out
  control is "$(<stranger.out)" ready
  control has + "another store" victim.out
)

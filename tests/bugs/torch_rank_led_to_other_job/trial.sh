export OMP_NUM_THREADS=1
programs=$here/../torch_rank_led_to_other_job
cp "$programs/stranger.py" "$tmp" && chmod 644 "$tmp/stranger.py" || exit 2
on() { exec nsenter --target "$(<"/run/netlab/$NETLAB/h$1.pid")" --net -- timeout 100 "${@:2}"; }
rank() { on "$1" "$python" "$programs/rank.py" "${@:2}"; }

# trial STORE-OF-A STORE-OF-B [THE-SAME-AS-THE-STRANGER-KNOWS-THEM...]
# A's rank 0 is on host 0. B's is on the host of its store, and A's rank 1 on host 1.
trial() (
  rank 0 A "$1" 0 >"$tmp/a.out" 2>&1 &
  trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT
  rank "$([[ $2 == *0.2:* ]] && echo 1 || echo 0)" B "$2" 0 >"$tmp/b.out" 2>&1 &
  : >"$tmp/stranger.out"
  on 1 env -i setpriv --reuid 64001 --regid 64001 --clear-groups "$python" "$tmp/stranger.py" "${4:-$2}" "${3:-$1}" >"$tmp/stranger.out" 2>&1 &
  for _ in {1..600}; do grep -q ready "$tmp/stranger.out" && break; sleep 0.1; done
  (IS_SLOW=1 rank 1 A "$1" 1) >"$tmp/victim.out" 2>&1
  grep "is in job" "$tmp/victim.out" "$tmp/b.out" && exit 1
  [[ $(<"$tmp/stranger.out") == ready ]] && grep -q "another store" "$tmp/victim.out" || { tail -n 5 "$tmp"/*.out; exit 2; }
)

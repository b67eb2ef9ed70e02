# Two endpoints meet, and then two others while a first adapter is dead. The lab must be up.
trial() {
  local host pids=()
  for host in 0 1; do
    SENNIT_INTERFACE=eth0,eth1 "$netlab" on $host timeout 60 "$python" "$here/../first_adapter_dead_without_table/peer.py" "$("$netlab" addr $host):$1" \
      "$("$netlab" addr $((1 - host))):$1" >"$tmp/result$host" &
    pids+=($!)
  done
  wait "${pids[@]}"
  result="$(<"$tmp/result0"), $(<"$tmp/result1")"
}
trial 7000
[[ $result == "ok, ok" ]] || { echo "the control failed: $result"; exit 2; }
"$netlab" unplug 1 0
trial 7001
echo "first message between two endpoints, one of whose two adapters is unplugged: $result"
[[ $result == "ok, ok" ]]

# wall RULE HOST...: replaces the hosts' firewalls by one rule for what comes in from the network.
wall() {
  local host
  for host in "${@:2}"; do
    control netlab on $host nft "flush ruleset; add table inet wall
      add chain inet wall in { type filter hook input priority 0; }; add rule inet wall in iifname eth0 $1"
  done
}

# doctors [VARIABLE=VALUE...]: logs what the doctors of hosts 0 and 1 say. The second has these variables.
doctors() {
  : >"$log"
  netlab on 1 env "$@" sennit doctor h0 >>"$log" 2>&1 &
  netlab on 0 sennit doctor h1 >>"$log" 2>&1
  wait $!
}

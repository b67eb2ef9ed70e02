# shows METRIC [VALUE]: logs the exporter's metrics, and returns whether one has that value, by default any above 0.
shows() {
  logged bash -c 'exec 3<>/dev/tcp/127.0.0.1/9464; printf "GET /metrics HTTP/1.0\r\n\r\n" >&3; cat <&3'
  (($(count "^sennit_$1(\{.*\})? ${2:-[1-9][0-9]*}\$") >= 1))
}

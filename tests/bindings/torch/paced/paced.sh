# paced COMMAND...: runs jobs of PyTorch, and fails if 10 s pass in which no rank commits, exits or is importing.
# Imports take most of a short job's time, so a limit on the whole job would measure how busy the machine is.
paced() {
  local events status pause
  events=$(mktemp)
  PACED_EVENTS=$events PYTHONPATH=$project/tests/bindings/torch/paced:$PYTHONPATH "$@"
  status=$?
  has + exited "$events"
  pause=$(sort -n "$events" | awk '
    NR > 1 && !importers { print $1 - last, "s, from " event " to " $2 }
    { last = $1; event = $2; importers += ($2 == "importing") - ($2 == "imported") }' | sort -n | tail -n 1)
  echo "The longest pause was $pause." >&2
  holds "${pause%% *}" '<=' 10
  return $status
}

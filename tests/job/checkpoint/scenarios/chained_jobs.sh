# chained_jobs.sh TEAM_SIZE COUNT [SEED]: jobs follow each other on four hosts' own disks, each with its own order of
# the hosts, number of spares and fault. Between two of them a disk may be emptied.
RANDOM=${3:-1}
faults=(none reader notice crash power)
for ((number = 0; number < $2; number++)); do
  order=(0 1 2 3) log=$tmp/log-$number
  for node in 3 2 1; do other=$((RANDOM % (node + 1))) host=${order[node]}; order[node]=${order[other]} order[other]=$host; done
  first=$(($1 ? 2 + RANDOM % 2 * 2 : 2 + RANDOM % 3))
  size=$(($1 ? $1 : first + RANDOM % (5 - first)))
  fault=${faults[RANDOM % 5]} victim=$((RANDOM % first))
  echo "job $number: hosts ${order[*]}, from $first ranks to $size, $fault of $victim"
  rm -f restored-*
  for node in 0 1 2 3; do
    $netlab on ${order[node]} timeout 60 $sennit run --name job-$number -n 4 --start-with $first --nodes 4 --node-rank $node --begin \
      --keep-going --root h${order[0]}:$((7000 + number)) -- $python $here/chained_rank.py $1 $size $fault $victim &
    launchers[node]=$!
  done >$log 2>&1
  wait ${launchers[@]:0:first}
  kill ${launchers[@]:first} 2>/dev/null  # A spare would wait for a job that has lost its power.
  wait
  has 0 'WRONG|DataLost|InvalidArgument|checkpoint.s folder|not durable'
  [[ $fault == power ]] || has + ^ended
  if ((RANDOM % 3 == 0 && $(ls | grep -c ^spare-) == $(ls | grep -c ^floor-))); then rm -rf spare-* disk$((RANDOM % 4))/a; fi
done
must test -s floor-0-field

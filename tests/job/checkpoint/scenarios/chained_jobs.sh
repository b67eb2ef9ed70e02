# chained_jobs.sh TEAM_SIZE COUNT [SEED]: jobs follow each other on four hosts' own disks, each with its own order of
# the hosts, number of spares and fault. Between two of them a disk may be emptied.
# Only then do the jobs get the word for that, until one has saved.
RANDOM=${3:-1}
faults=(none reader notice crash power)
# counts HOSTS FOLDER: whether any of those hosts has a token of that team, and so counts towards a quorum.
counts() { compgen -G "disk[$1]/$2/checkpoint-*/token-*" >/dev/null; }
# decides HOST FOLDER TO: whether some roll of that team has too few tokens TO restore or write without that host.
decides() {
  local token left
  for token in $(compgen -G "disk$1/$2/checkpoint-*/token-*"); do
    [[ $token =~ /(checkpoint-[a-z]+)/token-[0-9]+(.*disks-([0-9]+).quorum-([0-9]+).*) ]]
    local disks=${BASH_REMATCH[3]} quorum=${BASH_REMATCH[4]}
    left=$(compgen -G "disk[!$1]/$2/${BASH_REMATCH[1]}/token-*${BASH_REMATCH[2]}" | wc -l)
    [[ $3 == restore ]] || quorum=$((disks - quorum + 1))
    ((left >= quorum)) || return 0
  done
  return 1
}
for ((number = 0; number < $2; number++)); do
  order=(0 1 2 3) log=$tmp/log-$number
  for node in 3 2 1; do other=$((RANDOM % (node + 1))) host=${order[node]}; order[node]=${order[other]} order[other]=$host; done
  first=$(($1 ? 2 + RANDOM % 2 * 2 : 2 + RANDOM % 3))
  size=$(($1 ? $1 : first + RANDOM % (5 - first)))
  fault=${faults[RANDOM % 5]} victim=$((RANDOM % first))
  echo "job $number: hosts ${order[*]}, from $first ranks to $size, $fault of $victim"
  rm -f restored-* started.*
  # A restore may be refused only if the victim takes a disk that decides, or the last that has some part of that team.
  refusable=none
  if [[ $EARLY_FAULTS && $fault =~ crash|notice ]]; then
    for team in 0 1; do
      folder=a; ((team == 0)) || folder=a/team-1
      decides ${order[victim]} $folder restore && refusable+="|$team"
      left=$(ls -d disk[!${order[victim]}]/$folder/checkpoint* 2>/dev/null)
      [[ ! $left ]] || $sennit checkpoint verify $left >/dev/null || refusable+="|$team"
    done
  fi
  # A team that loses its power first leaves the other with its own two disks.
  if [[ $EARLY_FAULTS && $fault == power ]]; then
    counts ${order[2]}${order[3]} a && refusable+='|0'
    counts ${order[0]}${order[1]} a/team-1 && refusable+='|1'
  fi
  # A flush may fail only if another team's crash takes a disk that decides, before the job's first roll.
  unfenced=none
  if (($1)) && [[ $fault == crash ]]; then
    decides ${order[victim]} a write && unfenced+='|0'
    decides ${order[victim]} a/team-1 write && unfenced+='|1'
  elif (($1)) && [[ $fault == power ]]; then
    counts ${order[2]}${order[3]} a && unfenced+='|0'
    counts ${order[0]}${order[1]} a/team-1 && unfenced+='|1'
  fi
  for node in 0 1 2 3; do
    TOGETHER=4 $netlab on ${order[node]} timeout 60 $sennit run --name job-$number -n 4 --start-with $first --nodes 4 --node-rank $node --begin \
      --keep-going --root h${order[0]}:$((7000 + number)) -- $python $here/chained_rank.py $1 $size $fault $victim &
    launchers[node]=$!
  done >$log 2>&1
  for node in 0 1 2 3; do
    # A spare would wait for a job that has lost its power, or that has ended before it came.
    if ((node >= first)) && [[ $fault == power || $(count "^joined $node") == 0 ]]; then
      kill ${launchers[node]} 2>/dev/null; wait ${launchers[node]}
    else
      wait ${launchers[node]}; is $? $((137 * $(count "^dies $node")))
    fi
  done
  has 0 'WRONG|Traceback|DataLost|InvalidArgument|checkpoint.s folder|not durable'
  grep -m 1 ^refused $log
  is $(count '^refused') $(count "^refused team ($refusable)")
  is $(count '^unfenced') $(count "^unfenced team ($unfenced)")
  [[ $(grep -m 1 -E '^(dies|refused)' $log) != refused* ]] || is $fault notice
  # Each part has one reader, in every restore from which all ranks have returned.
  must awk '$1 == "got" { key = $2; ranks[key]++; size[key] = $3; parts[key] = $4
                          for (i = 5; i <= NF; i++) { read[key]++; if ($i >= $4 || seen[key, $i]++) bad = 1 } }
            END { for (key in ranks) if (ranks[key] == size[key] && read[key] != parts[key]) bad = 1; exit bad }' $log
  [[ $fault == power ]] || has + ^ended
  if grep -qs '^[1-9]' floor-0-mesh && grep -qs '^[1-9]' floor-0-field && ((!$1)); then unset SENNIT_MAY_START_FRESH; fi
  if [[ ! $fault =~ reader|power && $(count '^(refused|unfenced)') == 0 ]] && ((!$1 || first == 4)); then unset SENNIT_MAY_LACK_DISKS; fi
  if ((RANDOM % 3 == 0 && $(ls | grep -c ^spare-) == $(ls | grep -c ^floor-))); then
    rm -rf spare-* disk$((RANDOM % 4))/a
    export SENNIT_MAY_LACK_DISKS=1
  fi
done
must test -s floor-0-field

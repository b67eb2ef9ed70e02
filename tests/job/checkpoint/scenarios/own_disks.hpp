// Four hosts with disks of their own, for the scripts of scenarios.
#pragma once

#include <string>

/// `on_machines ORDER OPTIONS WORD...` runs on_disks.py with a process on each of those hosts, and their own disks.
/// The job has `absent` further spares, which never come.
inline const std::string kOwnDisks = R"sh(
  lab 4; mkdir own
  for host in 0 1 2 3; do mkdir disk$host; control netlab on $host mount --bind $tmp/disk$host $tmp/own; done
  on_machines() {
    local order=$1 node options=$2 size=$((${#1} + absent))
    for ((node = 0; node < ${#order}; node++)); do
      TOGETHER=${#order} netlab on ${order:node:1} timeout 60 $sennit run --name job-$((jobs)) -n $size --nodes $size --node-rank $node --begin \
        --root h${order:0:1}:7000 $options -- $python $here/on_disks.py $tmp/own/a 0000 "${@:3}" &
    done >$log 2>&1
    wait; rm started.*; ((++jobs))
  }
)sh";

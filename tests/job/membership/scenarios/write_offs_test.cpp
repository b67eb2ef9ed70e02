// No healthy rank is written off, and one that was written off stays out.
#include "scenario/scenario.hpp"

static const std::string kSleeper = R"sh(
  trial() {
    SENNIT_PEER_TIMEOUT=3s logged job 100 -n 3 --providers $*
    has + "the cell holds 0, and the write ended as written_off"
  }
)sh";

static const sennit::test::Scenarios kTable{
    // A rank of a surviving job is paused and written off. It wakes, and writes through an endpoint that a survivor has
    // beside the job's, and that no recovery moves to another epoch.
    {.name = "written_off_rank_still_writes",
     .cases = {"udp", "shm"},
     .script = kSleeper + "trial $1 --keep-going -- write_to_survivor"},

    // A rank of a surviving job is paused and written off. Later another is replaced. Then the first wakes, and writes
    // into that replacement's memory through an endpoint beside the job's.
    {.name = "replacement_serves_earlier_loss",
     .cases = {"udp", "shm"},
     .script = kSleeper + "trial $1 --restart 1 -- write_to_replacement"},

    // Six jobs of 24 ranks run on 6 machines. In each, the first rank of machine 3 (rank 12) hangs, and 2 s later
    // another rank of that machine (rank 14) crashes. Ranks 13 and 15 are healthy.
    {.name = "paused_rank_costs_its_machine", .script = R"sh(
      lab 6
      signal() { netlab on $(($2 / 4)) kill -$1 $(sed -n "s/^pid $2 //p" $log); }
      for port in {7001..7006}; do machines 6 $port 0 -n 24 --keep-going -- shrinker &>>$log; done
      sleep 1
      control await 40 144 ^pid
      sleep 2; signal STOP 12
      sleep 2; signal KILL 14
      must await 40 6 ^lost
      has 0 '^lost.* 13'
    )sh"},

    // Eighty jobs of 3 ranks run on 3 machines. For 50 s the link of machine 0 loses 88% of its packets, as a bad cable
    // does. Nothing happens to machines 1 and 2.
    {.name = "sick_leader_expels_healthy_machines", .script = R"sh(
      lab 3
      for port in {7000..7079}; do machines 3 $port 0 -n 3 --restart 100 -- endless_saver &>>out$port; done
      all_have_saved() { (($(grep -l 'has saved' out* | wc -l) == 80)); }
      control within 30 all_have_saved
      for side in iifname oifname; do
        control ip netns exec lab-switch nft add rule bridge lab cut $side p0 ether type ip numgen random mod 100 le 87 drop
      done
      sleep 50
      netlab heal
      sleep 8
      has 0 'checkpoint is lost|rank [^0] was written off' out*
    )sh"},

    // Six machines. Machine 3 is cut off for 9 s. From its 7th second on, machines 1 and 4 are paused for 4 s.
    {.name = "short_outage_loses_checkpoint", .script = R"sh(
      lab 6
      # blip PID HOST runs on a host, from when it is told to. It starts no program to pause a rank, since on a busy
      # machine that can take a second. It writes down for how many milliseconds the rank was away.
      blip() {
        exec <>go$2
        : >ready$2
        read -r
        local began=${EPOCHREALTIME/[.,]/}
        kill -STOP $1; read -rt 4; kill -CONT $1
        echo $(((${EPOCHREALTIME/[.,]/} - began) / 1000)) >away$2
      }
      export -f blip
      machines 6 7000 0 -n 6 --restart 1 -- endless_saver &>>$log
      control await 30 6 'has saved'
      for host in 1 4; do
        mkfifo go$host
        netlab on $host bash -c "blip $(pid_of $host) $host" & blips+=($!)
        control within 60 test -e ready$host
      done
      netlab cut 3
      sleep 6.8
      for host in 1 4; do echo >go$host; done
      sleep 2
      netlab heal
      wait "${blips[@]}"
      control holds "$(cat away* | largest)" '<' 4900
      await 30 6 'has restored|is lost'
      has 0 'rank [14] was written off'; holds $(count 'has restored') '>=' 6
    )sh"},
};

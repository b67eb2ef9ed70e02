// A process that departs leaves the others' checkpoint within reach.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // Two members and a spare have a machine each. Before the first restore the spare gets notice, or is terminated.
    {.name = "spare_on_notice_stalls_restore", .cases = {"TERM", "USR1"}, .script = R"sh(
      lab 3
      for host in 0 1 2; do
        netlab on $host sh -c 'echo $$ >$0; exec "$@"' launcher$host "$sennit" run -n 3 --start-with 2 --begin --nodes 3 \
          --node-rank $host --notice USR1 --root h0:7000 -- "$python" "$here/restores_when_told.py" >>$log 2>&1 &
      done
      control within 60 test -e joined
      sleep 5
      control netlab on 2 kill -$1 $(<launcher2)
      wait $!
      sleep 1
      touch go
      must await 25s 1 ^restored
    )sh"},

    {.name = "pending_collective_gives_readers_bad_key", .script = R"sh(
      trial() { logged job 40 -n 4 --restart 1 -- returns_amid_reads $1; has 4 'finished with 7'; }
      control trial none
      trial pending
    )sh"},
};

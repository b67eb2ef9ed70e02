# Rare failures of tests

## The problem

Two whole runs of CI in a row failed, in one and two of 6,100 tests, although each of those tests had passed in every earlier run. A whole run takes over half an hour and tries each test once, so it finds a failure of one in twenty too slowly.

## The method

The tests of real processes were run over and over in a shuffled order, with as much measured load as there were cores, where CI leaves a third of the cores free. Tests that were new since 9eaccee6 got over half of that room.
Every failure's output was kept and traced. No test is retried, and none was disabled.

## What it found

| test | how often | cause | mend |
|---|---|---|---|
| `chained_leavers` | once in CI, and once in its first few runs here | A spare left on notice at the moment when the job called it. The members' `restore` then threw `PeerFailed`, as it should, and the test's program did not recover. | The program recovers. The test's verdicts are unchanged. |
| `chained_leavers` | once in the same runs | **The library.** Two members got notice just after `should_resize`, and had the only copies of a part. They were no heirs, and would hand their files on only in the next `resize`. The first leaver waited 8.5 s for those files, and then said to keep its disk. Nothing was lost. | A rank with late notice hands its files on while it waits in `resize`. `leaver_awaits_files_of_later_leaver` forces the order. |

For the second I also weighed ending the `resize` without dismissing anybody. That costs a recovery, and would break the rule that the ranks which `should_resize` has found do leave.
My first two versions of its test passed without the mend, since `restore` had put a copy on the first leaver's own disk, or `resize` on one that stayed.

Two more came from running the tests in a network of their own, which CI does not do.

| test | cause | mend |
|---|---|---|
| `head_node_under_other_mpis`, under MPICH | The test did not choose MPICH's libfabric module, so it had run over UCX and shown nothing. Over Sennit it failed every time. **The library** knew only the older name of the variable in which MPICH's launcher names the host, and so a head node took its outward adapter. | The test chooses the module, and the library reads `PMI_HOSTNAME`. |
| both cases of that test, once and at the same moment | The launcher found "no route to host" after 3 s, while hundreds of other namespaces came and went. The likely cause is that the kernel had not yet started the switch's ports, which it does from a queue that all namespaces share. That was not proven. | `netlab up` returns only once the ports forward. |

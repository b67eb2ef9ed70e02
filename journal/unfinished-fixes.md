# Fixes that are unfinished

These commits are in the history, but their changes are not in the tree. Each is a starting point, and none has passed CI or an independent review.

| commit | what it tries | why it was not taken |
|---|---|---|
| 04f701fe | A session is bound to its job and rank. | In a build that had it, `Incast.FillsTheLinkAndDropsLittle` reached 89.7% against a limit of 90, and `split_crashes_on_wrong_colour/right_returned` failed. Neither is traced. |
| 1794486e | `State` owns the training loop, and the source reader goes. | Its ported tests pass on PyTorch 1.13, but nobody has reviewed the ports. It brings a new stored format, which lacked a sample and a test that older folders resume. |
| ae9b85a1 | `sennit mpirun` keeps an account of each rank's end, and Fortran's calls get wrappers. | It was never run with the whole suite. |

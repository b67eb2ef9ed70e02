# Fixes that are unfinished

These commits are in the history, but their changes are not in the tree. Each is a starting point, and none has passed CI or an independent review.

| commit | what it tries | why it was not taken |
|---|---|---|
| 1794486e | `State` owns the training loop, and the source reader goes. | Its ported tests pass on PyTorch 1.13, but nobody has reviewed the ports. It brings a new stored format, which lacked a sample and a test that older folders resume. |
| ae9b85a1 | `sennit mpirun` keeps an account of each rank's end, and Fortran's calls get wrappers. | It was never run with the whole suite. |

# The plug-in for NCCL

GPU programs reach the network through NCCL, whose own sockets wait for a stopped peer for over 40 s. A trial of 140 lines had shown that one endpoint for each
communicator, with a tag for each connection, is enough. Reading NCCL's source showed three things that the trial lacked.

| problem | options | choice |
|---|---|---|
| In the low-latency protocols the GPU polls flags in the receive buffer, and does not wait for the request. A packet can end in the middle of a word, and `memcpy` may store its last vectors backwards, so a flag could be seen before its data. | Force `NCCL_PROTO=Simple`; stage every receive; stage only those that NCCL marks. | The last. Version 9 of the interface added the mark, so older ones are not offered. If the user has set `NCCL_NET_OPTIONAL_RECV_COMPLETION`, every receive is staged. |
| An abort frees the buffers before it closes the connection, and destroying a pending send would wait for its receiver. | Cancel each request; give the peer up. | Give the peer up when the memory is deregistered. A cancelled receive would leave its message to the next one. |
| Before version 11 there is no context, so one abort would fail every communicator's connections to that peer. | An endpoint for the process, for each connection, or for each connecting thread. | For each thread, since each communicator connects from its own. |

The layouts were compared once with the headers of NCCL 2.32. **Nothing has run on a GPU,** since none could be had, and so neither has `tests/bindings/nccl/on_gpu.py`.
[The page on lanes](lanes.md#results) has its speed against TCP.

One guess was wrong. The first version listed the errors that blame a peer, and a tester found that it lacked the commonest, `peer_exited`. It now asks `is_peer_failure`.

"""torch's calls in terms of Sennit's. The names and arguments are those of torch's `Backend`."""

from __future__ import annotations

import functools
import weakref
from collections.abc import Callable, Sequence
from datetime import timedelta
from typing import Any

import numpy as np
import torch.distributed as dist
from torch import Tensor

from .._collective import CollectiveRequest
from .._core import ANY_PEER
from .._shapes import require_fit
from ..errors import Error, PeerFailed, error_for
from ._channel import Channel
from ._completer import Completer
from ._errors import for_torch
from ._operation import Collective, LastCollective, Operation, Receive, ReceiveFromAny, Send
from ._shapes import Described, describe, identity_of
from ._sparse_sum import SparseSum
from ._tensors import Flat
from ._work import Work

_OPERATIONS = [
    (getattr(dist.ReduceOp, theirs), ours)
    for theirs, ours in dict(
        SUM="sum", AVG="average", MAX="max", MIN="min", PRODUCT="product", BAND="bit_and", BOR="bit_or", BXOR="bit_xor"
    ).items()
]

STARTING_CALLS: list[str] = []  # The methods of `Calls` that return a `Work`.


def _operation_of(options: Any) -> str:
    """Here and below, a caller may give the one option itself in place of torch's options."""
    if options is None:
        return "sum"
    op = getattr(options, "reduceOp", options)
    for theirs, ours in _OPERATIONS:
        if op == theirs:
            return ours
    raise error_for("unsupported", "PREMUL_SUM is only for NCCL")


def _root_of(options: Any) -> int:
    return 0 if options is None else int(getattr(options, "rootRank", options))


def _with_timeout(operation: Collective, options: Any) -> Collective:
    if (timeout := getattr(options, "timeout", None)) is not None and (seconds := timeout.total_seconds()) > 0:
        operation.timeout = seconds
    return operation


def _one(tensors: Tensor | Sequence[Tensor]) -> Sequence[Tensor]:
    if isinstance(tensors, Tensor):
        return [tensors]
    if len(tensors) != 1:
        raise error_for("unsupported", f"each rank gives one tensor, not {len(tensors)}")
    return tensors


def _sizes(tensors: Sequence[Tensor]) -> list[int]:
    return [tensor.numel() for tensor in tensors]


def _starting(gives_up: bool) -> Callable[[Callable[..., Operation]], Callable[..., Work]]:
    """Gives a call its `Work`. A collective that cannot even start `gives_up` the group, or the others would wait for
    it."""

    def decorate(start: Callable[..., Operation]) -> Callable[..., Work]:
        STARTING_CALLS.append(start.__name__)

        @functools.wraps(start)
        def call(self: Calls, *arguments: Any, **keywords: Any) -> Work:
            try:
                if self._channel.closed:
                    raise error_for("closed", "the process group is one from before a recovery, or its job has ended")
                return Work(start(self, *arguments, **keywords), self._completer, self)
            except BaseException as error:
                if isinstance(error, PeerFailed):
                    self._channel.has_lost_a_rank = True
                elif gives_up:
                    self._channel.give_up()
                if isinstance(error, Error):
                    raise for_torch(error, start.__name__) from None
                raise

        return call

    return decorate


_collective, _message = _starting(gives_up=True), _starting(gives_up=False)


class Calls:
    """One process group. `make_group` makes another of the same job, from its ranks there and its timeout."""

    def __init__(self, channel: Channel, make_group: Callable[[list[int], timedelta], Calls]):
        self.rank, self.size = channel.ranks.index(channel.job.rank), len(channel.ranks)
        self._channel, self._make_group = channel, make_group
        self._completer = Completer()
        weakref.finalize(self, self._completer.stop_when_idle).atexit = False

    def timeout(self) -> timedelta:
        return timedelta(seconds=self._channel.timeout)

    def set_timeout(self, timeout: timedelta) -> None:
        self._channel.timeout = timeout.total_seconds()

    def collectives_started(self) -> int:
        return self._channel.calls_started()

    def split(self, members: list[int], timeout: timedelta) -> Calls:
        return self._make_group([self._channel.peer_for(member) for member in members], timeout)

    def shutdown(self) -> None:
        """As with gloo, destroying a group waits for its collectives."""
        if not self._channel.closed:
            for operation in list(self._channel.unfinished.values()):
                operation.finish()

    def abort(self) -> None:
        self._channel.give_up()

    def close(self) -> None:
        self._channel.close()
        self._completer.stop()

    def _start(
        self,
        kind: str,
        data: Flat | None,
        out: Flat | None,
        options: Any,
        after: list[Operation] | None = None,
        prelude: CollectiveRequest[Any] | None = None,
        **arguments: Any,
    ) -> Collective:
        source, target = (None if flat is None else flat.array for flat in (data, out))
        if source is not None and target is not None and data is not out:
            if source.dtype != target.dtype:
                raise error_for("invalid_argument", "the input and the output have different dtypes")
            if np.may_share_memory(source, target):
                source = source.copy()
        request: CollectiveRequest[Any] = CollectiveRequest(
            self._channel.group._core, kind, source, target, **arguments
        )
        channel = self._channel
        operation = (
            LastCollective(channel, kind, request, out, after)
            if after
            else Collective(channel, kind, request, out, prelude)
        )
        return _with_timeout(operation, options)

    def _blocks(self, tensors: Sequence[Any], like: Tensor | None = None) -> Sequence[Tensor]:
        """A tensor for each rank. If `like` is given, each has as many elements as that."""
        blocks: Sequence[Tensor] = tensors[0] if len(tensors) == 1 and not isinstance(tensors[0], Tensor) else tensors
        if len(blocks) != self.size:
            raise error_for("invalid_argument", f"the list has {len(blocks)} tensors, and the group {self.size} ranks")
        if like is not None and any(block.numel() != like.numel() for block in blocks):
            raise error_for("invalid_argument", f"each tensor of the list should have {like.numel()} elements")
        return blocks

    def _own_block(self, flat: Flat) -> Tensor:
        """The tensor through which this rank's data goes to itself: the only one, or else its own of the list."""
        return flat.tensors[self.rank if len(flat.tensors) > 1 else 0]

    def _move(
        self, kind: str, data: Flat | None, out: Flat | None, options: Any, block: int | None = None, **arguments: Any
    ) -> Collective:
        """Starts a call whose input and output are different tensors. `block` is as for `require_fit`."""
        if data is not None and out is not None:
            require_fit(self._own_block(data).shape, self._own_block(out).shape, block)
        if (own := out if "scatter" in kind else data) is not None and "identity" not in arguments:
            whole = data if own is out else out  # Every rank has it if the blocks differ in size.
            arguments["identity"] = identity_of((whole if whole and arguments.get("counts") else own).tensors)
        return self._start(kind, data, out, options, **arguments)

    def _move_each(
        self, kind: str, inputs: Sequence[Tensor], outputs: Sequence[Tensor], options: Any, **arguments: Any
    ) -> Operation:
        """One collective for each pair of tensors, which saves copying them together."""
        if len(inputs) != len(outputs) or not inputs:
            raise error_for("invalid_argument", f"there are {len(inputs)} inputs and {len(outputs)} outputs")
        *first, last = [
            (Flat([input], read=True), Flat([output], read=False).as_changed())
            for input, output in zip(inputs, outputs)
        ]
        earlier = [self._move(kind, *pair, options, **arguments) for pair in first]
        operation = self._move(kind, *last, options, after=earlier, **arguments)
        operation.outputs = list(outputs)
        return operation

    @staticmethod
    def _counts(blocks: Sequence[Tensor]) -> list[int]:
        sizes = _sizes(blocks)
        return sizes if len(set(sizes)) > 1 else []

    def _split(self, tensor: Tensor, rows: Sequence[int]) -> list[int]:
        length = len(tensor) if tensor.dim() else 1
        rows = rows or [length // self.size] * self.size
        if len(rows) != self.size or sum(rows) != length or min(rows) < 0:
            raise error_for("invalid_argument", f"{list(rows)} does not split {length} rows among {self.size} ranks")
        return [count * (tensor.numel() // max(length, 1)) for count in rows]

    @_collective
    def barrier(self, opts: Any = None) -> Operation:
        """As with gloo, it also waits for the group's earlier collectives."""
        return self._start("barrier", None, None, opts, after=list(self._channel.unfinished.values()))

    def monitored_barrier(self, timeout: timedelta | None = None, wait_all_ranks: bool = False) -> None:
        """Every collective that times out names all the ranks that have not made it."""
        options = dist.BarrierOptions()
        if timeout is not None and timeout >= timedelta(0):  # torch gives a negative one for the group's own.
            options.timeout = max(timeout, timedelta(milliseconds=1))
        self.barrier(options).wait()

    @_collective
    def broadcast(self, tensors: Any, opts: Any = None) -> Operation:
        root = _root_of(opts)
        channel = self._channel
        flat = Described(_one(tensors), channel.peer_for(root), root == self.rank)
        # Apart from the data, since an identity would keep a flat buffer from standing for a shaped one.
        request: CollectiveRequest[Any] = CollectiveRequest(
            channel.group._core, "broadcast", None, flat.description, root=root
        )
        return self._start("broadcast", None, flat, opts, root=root, prelude=request)

    @_collective
    def allreduce(self, tensors: Any, opts: Any = None) -> Operation:
        (tensor,) = _one(tensors)
        if tensor.is_sparse:
            if _operation_of(opts) != "sum":
                raise error_for("unsupported", "the only operation for sparse tensors is SUM")
            self._completer.add(operation := _with_timeout(SparseSum(self._channel, tensor), opts))
            return operation
        flat = Flat([tensor], read=True)
        return self._start("all_reduce", flat, flat, opts, op=_operation_of(opts), identity=identity_of(flat.tensors))

    @_collective
    def allreduce_coalesced(self, tensors: Sequence[Tensor], opts: Any = None) -> Operation:
        flat = Flat(tensors, read=True).as_changed()
        return self._start("all_reduce", flat, flat, opts, op=_operation_of(opts), identity=identity_of(flat.tensors))

    @_collective
    def reduce(self, tensors: Any, opts: Any = None, op: Any = None) -> Operation:
        flat, root = Flat(_one(tensors), read=True), _root_of(opts)
        op = _operation_of(op if isinstance(opts, int) else opts)
        operation = self._start(
            "reduce",
            flat,
            flat if root == self.rank else None,
            opts,
            op=op,
            root=root,
            identity=identity_of(flat.tensors),
        )
        operation.outputs = flat.tensors
        return operation

    @_collective
    def allgather(self, outputs: Any, inputs: Any, opts: Any = None) -> Operation:
        blocks = self._blocks(outputs)
        return self._move(
            "all_gather",
            Flat(_one(inputs), read=True),
            Flat(blocks, read=False).as_changed(),
            opts,
            counts=self._counts(blocks),
        )

    @_collective
    def all_gather_single(self, output: Tensor, input: Tensor, opts: Any = None) -> Operation:
        return self._move("all_gather", Flat([input], read=True), Flat([output], read=False).as_changed(), opts)

    @_collective
    def all_gather_single_coalesced(
        self, outputs: Sequence[Tensor], inputs: Sequence[Tensor], opts: Any = None
    ) -> Operation:
        return self._move_each("all_gather", inputs, outputs, opts)

    @_collective
    def allgather_coalesced(
        self, outputs: Sequence[Sequence[Tensor]], inputs: Sequence[Tensor], opts: Any = None
    ) -> Operation:
        if len(outputs) != self.size or any(_sizes(each) != _sizes(inputs) for each in outputs):
            raise error_for("invalid_argument", "the output should have, for each rank, tensors of the inputs' sizes")
        for input, output in zip(inputs, outputs[self.rank]):
            require_fit(input.shape, output.shape)
        return self._start(
            "all_gather",
            Flat(inputs, read=True),
            Flat([t for each in outputs for t in each], read=False).as_changed(),
            opts,
            identity=identity_of(inputs),
        )

    @_collective
    def gather(self, outputs: Any, inputs: Any, opts: Any = None) -> Operation:
        own, root = _one(inputs), _root_of(opts)
        out = Flat(self._blocks(outputs, own[0]), read=False).as_changed() if root == self.rank else None
        return self._move("gather", Flat(own, read=True), out, opts, root=root)

    @_collective
    def gather_single(self, output: Tensor, input: Tensor, opts: Any = None) -> Operation:
        root = _root_of(opts)
        out = Flat([output], read=False).as_changed() if root == self.rank else None
        return self._move("gather", Flat([input], read=True), out, opts, root=root)

    @_collective
    def scatter(self, outputs: Any, inputs: Any, opts: Any = None) -> Operation:
        own, root = _one(outputs), _root_of(opts)
        data = Flat(self._blocks(inputs, own[0]), read=True) if root == self.rank else None
        return self._move("scatter", data, Flat(own, read=False), opts, root=root)

    @_collective
    def reduce_scatter(self, outputs: Any, inputs: Any, opts: Any = None) -> Operation:
        blocks = self._blocks(inputs)
        return self._move(
            "reduce_scatter",
            Flat(blocks, read=True),
            Flat(_one(outputs), read=False).as_changed(),
            opts,
            op=_operation_of(opts),
            counts=self._counts(blocks),
        )

    @_collective
    def reduce_scatter_single(self, output: Tensor, input: Tensor, opts: Any = None) -> Operation:
        return self._move(
            "reduce_scatter",
            Flat([input], read=True),
            Flat([output], read=False).as_changed(),
            opts,
            op=_operation_of(opts),
        )

    @_collective
    def reduce_scatter_single_coalesced(
        self, outputs: Sequence[Tensor], inputs: Sequence[Tensor], opts: Any = None
    ) -> Operation:
        return self._move_each("reduce_scatter", inputs, outputs, opts, op=_operation_of(opts))

    @_collective
    def alltoall(self, outputs: Sequence[Tensor], inputs: Sequence[Tensor], opts: Any = None) -> Operation:
        return self._move(
            "all_to_all",
            Flat(self._blocks(inputs), read=True),
            Flat(self._blocks(outputs), read=False).as_changed(),
            opts,
            counts=_sizes(inputs),
            receive_counts=_sizes(outputs),
            identity=0,  # Each pair of ranks may have a shape of its own.
        )

    @_collective
    def all_to_all_single(
        self, output: Tensor, input: Tensor, output_rows: Sequence[int], input_rows: Sequence[int], opts: Any = None
    ) -> Operation:
        counts = self._split(input, input_rows)
        return self._move(
            "all_to_all",
            Flat([input], read=True),
            Flat([output], read=False),
            opts,
            counts[self.rank],
            counts=counts,
            receive_counts=self._split(output, output_rows),
            identity=0,
        )

    @_message
    def send(self, tensors: Any, to: int, tag: int) -> Operation:
        # A send that times out cannot be taken back, and its tensor is then the caller's again.
        channel, data = self._channel, Flat(_one(tensors), read=True, private=True)
        peer = channel.peer_for(to)
        if (peer, tag) in channel.abandoned_sends:
            raise error_for(
                "canceled",
                f"an earlier send to rank {peer} with this tag has timed out, but may still arrive, so this one could "
                "be taken for the next: use another tag or group",
            )
        request = channel.job.send(
            peer, channel.tag_for(tag), data.array.view("u1"), immediate=describe(data.tensors[0])
        )
        channel.count_sends(1)
        channel.sends[to] += 1
        return Send(channel, peer, tag, request)

    @_message
    def recv(self, tensors: Any, source: int, tag: int) -> Operation:
        peer = self._channel.peer_for(source)
        return self._receive(Receive, f"recv from rank {peer}", tensors, peer, tag)

    @_message
    def recv_anysource(self, tensors: Any, tag: int) -> Operation:
        self._channel.watch_senders()  # At once, so as to hear from those that finish that they have not died.
        return self._receive(ReceiveFromAny, "recv from any rank", tensors, ANY_PEER, tag)

    def _receive(self, kind: type[Receive], name: str, tensors: Any, peer: int, tag: int) -> Operation:
        channel, out = self._channel, Flat(_one(tensors), read=False)
        channel.count_sends(-1)
        request = channel.job.receive(peer, channel.tag_for(tag), out.array.view("u1"), keep_posted=True)
        operation = kind(channel, name, request, out)
        if channel.voting_thread is not None:
            others = (member for member in range(self.size) if member != self.rank)
            operation.senders = list(others) if peer == ANY_PEER else [channel.ranks.index(peer)]
            channel.receives.add(operation)
        return operation

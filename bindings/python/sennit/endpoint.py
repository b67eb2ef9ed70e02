"""An endpoint and its operations."""

from __future__ import annotations

import math
import os
import weakref
from collections.abc import AsyncIterator
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from . import _core
from ._arrays import array_of, typed, whole_records
from ._core import Completion, Op, PeerEvent
from ._exits import close_at_childs_end
from ._loop import change_of, seconds, task_number
from .counter import Counter, core_of
from .errors import Closed, error_for
from .memory import OwnedRegion, Region, RemoteAddress, RemoteArray
from .peers import Identity, Peer, Peers, resolve
from .request import Receive, Request

Buffer = Any
"""Any object with the buffer protocol, such as a NumPy array or a view of one, `bytes` or a `bytearray`. Its elements
travel in C's order. Only a region must be C-contiguous."""

_Self = TypeVar("_Self", bound="Endpoint")


def setting_texts(settings: dict[str, object]) -> dict[str, str]:
    return {name: str(int(value) if isinstance(value, bool) else value) for name, value in settings.items()}


def _as_type(value: Any, dtype: np.dtype[Any]) -> NDArray[Any]:
    """Refuses to cut off a fraction, an imaginary part or an integer's upper bits. Either sign will do."""
    given, bits = array_of(value), 8 * dtype.itemsize
    if given.dtype.kind in "iu" and dtype.kind in "iu" and given.size:
        fits = -(1 << bits - 1) <= int(given.min()) and int(given.max()) < 1 << bits
    else:
        fits = given.dtype.kind not in "fc" or bool(np.can_cast(given.dtype, dtype, "same_kind"))
    if not fits:
        raise error_for("invalid_argument", f"{value} is no {dtype}: give the target's dtype")
    return np.asarray(value, dtype)


def _element_type(dtype: np.dtype[Any]) -> _core.Type:
    element: _core.Type | None = getattr(_core.Type, f"{dtype.kind}{8 * dtype.itemsize}", None)
    if element is None or not dtype.isnative:
        raise error_for("unsupported", f"there are no atomics or accumulates on {dtype}")
    return element


def _place(
    remote: RemoteAddress | RemoteArray, local: Buffer
) -> tuple[tuple[int, int], tuple[int, list[tuple[int, int]]] | None]:
    """The address and the strides, as `_core` takes them."""
    whole_records(local)
    if not isinstance(remote, RemoteArray):
        return (remote.key, remote.offset), None
    local = typed(local)
    if local is not None and (
        local.dtype != remote.dtype or local.shape not in (remote.shape, (math.prod(remote.shape),))
    ):
        raise error_for(
            "invalid_argument",
            f"the remote array is {remote.dtype} {remote.shape}, and the local one {local.dtype} {local.shape}",
        )
    return (remote.first.key, remote.first.offset), (remote.dtype.itemsize, list(zip(remote.shape, remote.strides)))


class Endpoint:
    """Reaches any other endpoint that holds the same key, with no launcher and no connections to manage.

    `address` is where to listen, such as "10.0.0.1:7000"; by default it is a free port. `providers="udp"` is as
    SENNIT_PROVIDERS=udp. Data is not copied: leave it alone until its request ends.

    In the operations, `counter` counts the end, `immediate` is 64 bits for the peer's completion, and `fence` makes the
    operation start only after all earlier ones to that peer have ended.
    """

    def __init__(self, address: str | None = None, **settings: object):
        self._adopt(_core.Endpoint(setting_texts(settings), None if address is None else resolve(address)))

    def _adopt(self, core: _core.Endpoint) -> None:
        self._core = core
        self._close = weakref.finalize(self, core.close)  # also runs at exit
        close_at_childs_end(self)
        self.peers = Peers(core)
        self._regions: weakref.WeakSet[_core.Region] = weakref.WeakSet()

    def _number(self, peer: Peer) -> int:
        if isinstance(peer, int):  # An `isinstance` that fails is slow.
            return peer
        return self.peers.insert(peer) if isinstance(peer, (str, Identity)) else peer

    @property
    def address(self) -> str:
        return self._core.address()

    @property
    def identity(self) -> Identity:
        """The address and the incarnation as one value, for peers to give to `Peers.insert` or `Peers.restarted`."""
        return Identity(*self._core.identity())

    def send(
        self,
        to: Peer,
        tag: int,
        data: Buffer,
        *,
        immediate: int | None = None,
        counter: Counter | None = None,
        fence: bool = False,
    ) -> Request[Completion]:
        """Ends only once the data is in the matching receive's buffer, so post receives before waiting on sends."""
        return Request(self._core, self._core.send(self._number(to), tag, data, immediate, core_of(counter), fence))

    def inject(self, to: Peer, tag: int, data: Buffer) -> None:
        """The buffered send: copies up to 16 KiB and returns. A failure shows in `flush`."""
        self._core.inject(self._number(to), tag, data)

    def flush(self, timeout: float | None = None) -> None:
        """Blocks until all that was injected is delivered."""
        self._core.flush(seconds(timeout))

    # `keep_posted` lets a send match between two waits; no gain in speed was measured. It is off because a receive that
    # was given up would then swallow a message. Turn it on if you will wait again, and meanwhile do something that the
    # sender's send holds up, such as a barrier. See journal/python.md.
    def receive(
        self,
        source: Peer,
        tag: int,
        buffer: Buffer,
        ignore: int = 0,
        *,
        counter: Counter | None = None,
        keep_posted: bool = False,
    ) -> Request[Completion]:
        """`source` may be ANY_PEER. Tag bits that are set in `ignore` need not match.

        A wait that gives up *withdraws* the receive: by a timeout, by Ctrl-C, or because its task is cancelled, as by
        `asyncio.wait_for`. No message is lost, and the buffer is yours again. The next wait posts it again, behind
        those that were posted meanwhile; with `keep_posted` it stays posted and keeps its place instead. Closing or
        dropping the request withdraws it too, but a dropped one with a `counter` goes on. If you had been
        shown a later message by then, the receive that gets the withdrawn one's message raises `Overtaken`.
        """
        core = self._core.receive(
            self._number(source), tag, ignore, whole_records(buffer), core_of(counter), keep_posted, task_number()
        )
        return Receive(self._core, core)

    def peek(self, source: Peer, tag: int, ignore: int = 0, *, claim: bool = False) -> Request[Completion | None]:
        """Gives the message that such a receive would get now, with its `message_size`, or None. With `claim`, the
        message is reserved for `receive_claimed` or `discard`."""
        return Receive(self._core, self._core.peek(self._number(source), tag, ignore, claim, task_number()))

    def receive_claimed(self, claimed: Completion, buffer: Buffer) -> Request[Completion]:
        return Receive(self._core, self._core.receive_claimed(claimed, whole_records(buffer)))

    def discard(self, claimed: Completion) -> Request[Completion]:
        """Drops a claimed message. Its send succeeds."""
        return Request(self._core, self._core.discard(claimed))

    def watch(self, peer: Peer) -> Request[Completion]:
        """Gives a request that raises `PeerFailed` once the peer fails or closes, and never succeeds. It takes no
        message. A wait that times out leaves it pending. Cancel it, or drop it, to stop watching."""
        return Request(self._core, self._core.watch(self._number(peer)))

    def allocate(
        self,
        shape: int | tuple[int, ...],
        dtype: Any = np.uint8,
        *,
        readable: bool = True,
        writable: bool = True,
        key: int | None = None,
        counter: Counter | None = None,
    ) -> OwnedRegion:
        """Makes a region that owns its memory, a zeroed `array` of this shape and dtype. The rest is as in
        `register`."""
        item = np.zeros((), dtype)
        if item.dtype.hasobject:
            raise TypeError("an array of Python objects holds pointers, which mean nothing to a peer")
        like = np.broadcast_to(item, (*np.broadcast_shapes(shape), *item.shape))  # It takes no memory.
        core = _core.Region.allocate(self._core, like.nbytes, readable, writable, key, core_of(counter))
        self._regions.add(core)
        return OwnedRegion(core, like)

    def register(
        self,
        array: Buffer,
        readable: bool = True,
        writable: bool = True,
        *,
        key: int | None = None,
        counter: Counter | None = None,
    ) -> Region:
        """Opens the array to peers that have the region's `remote`. Its key is random unless you choose one. `counter`
        counts the writes and atomics that land in it."""
        core = _core.Region(self._core, array, readable, writable, key, core_of(counter))
        self._regions.add(core)
        return Region(core)

    def read(
        self,
        source: Peer,
        remote: RemoteAddress | RemoteArray,
        buffer: Buffer,
        *,
        counter: Counter | None = None,
        fence: bool = False,
    ) -> Request[Completion]:
        place, strides = _place(remote, buffer)
        return Request(
            self._core, self._core.read(self._number(source), place, strides, buffer, core_of(counter), fence)
        )

    def write(
        self,
        to: Peer,
        remote: RemoteAddress | RemoteArray,
        data: Buffer,
        *,
        immediate: int | None = None,
        counter: Counter | None = None,
        fence: bool = False,
    ) -> Request[Completion]:
        """With `immediate`, the target learns of the write from `next_write`."""
        place, strides = _place(remote, data)
        core = self._core.write(self._number(to), place, strides, data, None, immediate, core_of(counter), fence)
        return Request(self._core, core)

    def accumulate(
        self,
        to: Peer,
        remote: RemoteAddress | RemoteArray,
        data: NDArray[Any],
        op: Op = Op.sum,
        *,
        once: RemoteAddress | None = None,
        digest: RemoteAddress | None = None,
        values_may_differ: bool = False,
        immediate: int | None = None,
        counter: Counter | None = None,
        fence: bool = False,
    ) -> Request[Completion]:
        """A write of any size that combines its values with the target's, whose dtype must be the same. One that fails
        has been applied to some leading elements. `once` is a uint64 of that peer's, at first 0, which counts the
        elements that are done: accumulates that name it together update each at most once, so you may repeat them.
        It needs `digest`, a second uint64 there, by which other values are refused while the count is part way, or else
        `values_may_differ=True`."""
        data = array_of(data)
        place, strides = _place(remote, data)
        tally, beside = (None if word is None else (word.key, word.offset) for word in (once, digest))
        how = op, _element_type(data.dtype), tally, beside, values_may_differ
        core = self._core.write(self._number(to), place, strides, data, how, immediate, core_of(counter), fence)
        return Request(self._core, core)

    def next_write(self) -> Request[Completion]:
        """Ends when a peer's write with `immediate` has landed here. Those that nobody has asked for yet are kept."""
        return Receive(self._core, self._core.next_write())

    def atomic(
        self,
        to: Peer,
        remote: RemoteAddress,
        op: Op,
        operand: Any,
        compare: Any = None,
        fetch: bool = True,
        *,
        counter: Counter | None = None,
        fence: bool = False,
    ) -> Request[Any]:
        """On a NumPy scalar or up to 4 KiB of array, whose dtype must be the target's. Gives the old values."""
        operand = np.asarray(array_of(operand), order="C")
        element = _element_type(operand.dtype)
        compared = b"" if compare is None else np.full_like(operand, _as_type(compare, operand.dtype))
        fetched = np.empty_like(operand) if fetch else None
        core = self._core.atomic(
            self._number(to),
            (remote.key, remote.offset),
            op,
            element,
            operand,
            compared,
            fetched if fetch else bytearray(),
            core_of(counter),
            fence,
        )
        return Request(self._core, core, fetched)

    def fetch_add(self, to: Peer, remote: RemoteAddress, addend: Any, dtype: Any = np.int64) -> Request[Any]:
        """`dtype` is the target's."""
        return self.atomic(to, remote, Op.sum, _as_type(addend, np.dtype(dtype)))

    def counter(self) -> Counter:
        return Counter(self._core)

    def count_remote_accesses(self, reads: Counter | None = None, writes: Counter | None = None) -> None:
        """From now on, these count peers' reads and fetching atomics, and their writes and other atomics."""
        self._core.count_remote_accesses(core_of(reads), core_of(writes))

    def next_event(self, timeout: float | None = 0) -> PeerEvent | None:
        """The oldest unread failure, restart or closing of a peer, or None if there is none within the timeout."""
        return self._core.next_event(seconds(timeout))

    async def events(self) -> AsyncIterator[PeerEvent]:
        """`async for event in endpoint.events()` goes on until the endpoint is closed. A revoked epoch raises
        `PeerFailed`."""
        while True:
            try:
                event = self.next_event()
            except Closed:
                return
            if event is not None:
                yield event
                continue
            descriptor = self._core.copy_of_event_descriptor()
            try:
                await change_of(descriptor)
            finally:
                os.close(descriptor)

    def route(self, peer: Peer) -> str | None:
        """The name of the provider that reaches the peer."""
        return self._core.route(self._number(peer))

    def statistics(self) -> dict[str, int]:
        return self._core.statistics()

    def close(self) -> None:
        """Cancels unmatched receives, and gives everything else up to 10 s to finish."""
        self._close()

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, exception: object, *_: object) -> None:
        self.close()

"""What `Job.all_gather` and checkpoints take, and what a peer cannot make them do."""

import collections
import dataclasses
import enum
import itertools
import json
import pickle
import random
import re
import struct
import sys
import time
import types
import unittest

import numpy as np

import sennit
from sennit import _values

Pair = collections.namedtuple("Pair", "left right")


class Colour(enum.IntEnum):
    red = 1


@dataclasses.dataclass(slots=True)
class Slotted:
    held: object


@dataclasses.dataclass(frozen=True)
class Frozen:
    left: object
    right: object


@dataclasses.dataclass(unsafe_hash=True)
class Hashed:
    left: object
    right: object = None


class WithSlot(Hashed):
    __slots__ = ("added", "unset")


class WithDict(Slotted):
    pass


class Code:
    def __reduce__(self):
        return eval, ("'code has run'",)


PLAIN = [
    None,
    True,
    -1,
    1 << 20_000,
    -0.0,
    float("inf"),
    1j,
    "é\udce9",
    b"\0",
    bytearray(2),
    (),
    {1},
    frozenset([(1, 2)]),
    {(1,): [2]},
    range(3),
    collections.OrderedDict(a=1),
    collections.Counter("aab"),
    collections.deque([1], 3),
    collections.defaultdict(list, a=[1]),
    types.SimpleNamespace(a=1),
    Pair(1, [2]),
    Colour.red,
    Slotted(1),
    sennit.RemoteAddress(1 << 63, 8),
    np.float32(1),
    np.str_("a"),
    np.datetime64("2001-02-03"),
    np.dtype(">i2"),
    np.arange(6).reshape(2, 3).T,
    np.zeros((0, 2)),
    np.array([[{}, None]]),
    np.ones(2, sennit.bfloat16),
    np.ones(2, np.dtype([("a", "u1"), ("b", "f8", (2,))], align=True)),
    re.I | re.M,
    Frozen(1, 2),
    {Pair(1, Colour.red)},
    np.dtype([(("title", "a"), [("b", "m8[25s]", (2, 1))]), ("c", "O")]),
    np.dtype(("f4", 3)),
    np.dtype("M8"),
    np.str_(""),
    np.ones(1, [("a", "u1"), ("b", "U2")])[["b"]],
    collections.deque([collections.defaultdict(int)]),
]


def forged(document, blobs=b""):
    text = json.dumps(document).encode()
    return struct.pack("<cQ", b"d", len(text)) + text + blobs


def chain(length, link):
    """A list of values, each of which `link` makes from the one before it."""
    return ["list", ["first", 0, ["bytes", 0]], *(["first", at, link(["same", at - 1])] for at in range(1, length))]


class Values(unittest.TestCase):
    def setUp(self):
        self.job = self.enterContext(sennit.join(manual=sennit.ManualLaunch(0, 1)))

    def test_plain_data_comes_back_as_it_was(self):
        checkpoint = sennit.Checkpoint(self.job)
        for value in PLAIN:
            checkpoint.save(value=value)
            for got in self.job.all_gather(value)[0], checkpoint.restore()["value"]:
                self.assertIs(type(got), type(value))
                self.assertEqual(getattr(got, "dtype", None), getattr(value, "dtype", None))
                self.assertTrue(np.array_equal(got, value) if isinstance(value, np.ndarray) else got == value)

    def test_what_is_shared_stays_shared(self):
        value = [part := {}, part]
        value.append(value)
        got = self.job.all_gather(value)[0]
        self.assertTrue(got[0] is got[1] and got[2] is got)

    def test_so_does_a_buffer_that_is_saved_under_a_name(self):
        for allow_pickle, make in itertools.product(
            (False, True), (lambda: np.arange(6.0).reshape(2, 3), lambda: bytearray(b"abc"))
        ):
            checkpoint, buffer = sennit.Checkpoint(self.job, allow_pickle=allow_pickle), make()
            for names in ["a"], ["a", "b"]:
                checkpoint.save(holder=Slotted([buffer, buffer]), other=make(), **dict.fromkeys(names, buffer))
                for into in {}, *({name: make()} for name in names):
                    got = checkpoint.restore(**into)
                    self.assertEqual(len({*map(id, [*got["holder"].held, *map(got.get, names), *into.values()])}), 1)
                    self.assertTrue(
                        np.array_equal(got["a"], buffer)
                        and type(got["a"]) is type(buffer)
                        and got["other"] is not got["a"]
                    )

    def test_so_does_a_dataclass_that_has_a_hash_and_can_change(self):
        record = Hashed(1)
        record.right = [record]
        got = self.job.all_gather([record, {"a": record}])[0]
        self.assertTrue(got[0] is got[1]["a"] is got[0].right[0])

    def test_numpys_strings_keep_the_zeros_at_their_ends(self):
        keys = [key for text in ("", "\0", "a", "a\0") for key in (np.str_(text), np.bytes_(text.encode()))]
        got = self.job.all_gather(dict.fromkeys(keys))[0]
        self.assertEqual([(type(key), len(key), key) for key in got], [(type(key), len(key), key) for key in keys])

    def test_slots_nans_and_alignment_are_kept(self):
        record, aligned = WithSlot(1), np.dtype("u1,f8", align=True)
        record.added = 2
        got = self.job.all_gather(
            [record, WithDict(3), collections.Counter(np.full(300, np.nan).tolist()), -np.nan, aligned]
        )[0]
        self.assertEqual((got[0].added, got[1].held, got[2].total()), (2, 3, 300))
        self.assertTrue(np.signbit(got[3]) and got[4].isalignedstruct and not hasattr(got[0], "unset"))

    def test_what_could_not_be_restored_is_not_saved(self):
        checkpoint, cycle = sennit.Checkpoint(self.job), collections.deque()
        checkpoint.save(value=1)
        cycle.append(collections.defaultdict(list, back=cycle))
        for value in cycle, {i * sys.hash_info.modulus for i in range(3000)}:
            self.assertRaisesRegex(ValueError, "loaded again", checkpoint.save, value=value)
        self.assertEqual(checkpoint.restore(), {"value": 1})

    def test_the_deepest_value_that_is_saved_is_restored_by_a_deeper_call(self):
        def restore(frames):
            return restore(frames - 1) if frames else checkpoint.restore()

        checkpoint = sennit.Checkpoint(self.job)
        for link in (
            Hashed,
            lambda last: [last],
            lambda last: Pair(last, 0),
            lambda last: frozenset([last]),
            lambda last: {0: last},
        ):
            value, depth = None, 0
            with self.assertRaisesRegex(ValueError, "too deeply"):
                while checkpoint.save(value=(value := link(value))):
                    depth += 1
            self.assertGreater(depth, 50)
            self.assertTrue(restore(200))

    def test_a_pickle_must_be_asked_for_on_both_sides(self):
        self.assertEqual(self.job.all_gather(Code(), allow_pickle=True), ["code has run"])
        checkpoint = sennit.Checkpoint(self.job, allow_pickle=True)
        checkpoint.save(value=Code())
        self.assertEqual(checkpoint.restore()["value"], "code has run")
        checkpoint._allow_pickle = False  # As on a rank that has not asked.
        self.assertRaisesRegex(TypeError, "allow_pickle", checkpoint.save, value=Code())
        self.assertRaisesRegex(ValueError, "allow_pickle", checkpoint.restore)

    def test_forged_values_are_refused(self):
        for data in (
            b"",
            pickle.dumps(Code()),
            forged(["array", ["dtype", "|O"], [1], 8], b"pointer!"),
            forged(["array", ["dtype", "|u1"], [1 << 40], 1], b"1"),
            forged(["bytes", 1 << 40]),
            forged(["record", "subprocess", "Popen", None, []]),
            forged(["record", "os", "system", "true", []]),
            forged(["defaultdict", "eval", []]),
            struct.pack("<cQ", b"d", 1 << 20) + b"[" * (1 << 20),
        ):
            self.assertRaises(ValueError, _values.loads, data)

    def test_a_forged_dtype_reaches_no_other_memory_and_crashes_nothing(self):
        for description in (
            "V2147483647,V2147483647,V10",
            "<M8[s/0]",
            "<M8[0s]",
            "<U1073741826",
            ["fields", 8, ["a", "<u8", 2147483644]],
            ["fields", 8, ["a", "<u8", -8]],
        ):
            self.assertRaises(ValueError, _values.loads, forged(["array", ["dtype", description], [1], 8], bytes(8)))

    def test_a_negative_length_crashes_nothing(
        self,
    ):  # NumPy takes -1 for all that fits, and divides by the element's size.
        self.assertRaises(ValueError, _values.loads, forged(["array", ["dtype", "|V0"], [-1], 0]))

    def test_a_few_forged_bytes_cost_neither_years_nor_gigabytes(self):
        doubling = chain(60, lambda last: ["list", last, last])
        frozen = chain(60, lambda last: ["record", __name__, "Frozen", None, [["left", last], ["right", last]]])
        hashed = chain(60, lambda last: ["record", __name__, "Hashed", None, [["left", last], ["right", last]]])
        for document in (
            ["list", hashed, ["set", ["same", 59]]],
            ["list", hashed, ["dict", [[["tuple", ["same", 59]], 0]], []]],
            ["list", doubling, ["record", __name__, "Colour", ["same", 59], []]],
            ["list", doubling, ["dtype", ["namespace", [["a", ["same", 59]]]]]],
            ["list", frozen, ["set", ["same", 59]]],
            ["record", __name__, "Pair", ["range", 0, 1 << 20, 1], []],
        ):
            self.assertRaises(ValueError, _values.loads, forged(document))
        self.assertRaises(ValueError, _values.array_of, bytearray(1), np.dtype("u1"), range(1, 1 << 60))

    def test_an_array_keeps_the_order_of_c_or_of_fortran(self):
        for allow_pickle, order, dtype in itertools.product((False, True), "CF", ("f8", "O", "i1,>f4")):
            checkpoint, array = (
                sennit.Checkpoint(self.job, allow_pickle=allow_pickle),
                np.arange(24).reshape(2, 3, 4).astype(dtype, order),
            )
            checkpoint.save(named=array, held=[array, array.copy(order)])
            got = checkpoint.restore()
            for each in got["named"], *got["held"], self.job.all_gather(array)[0]:
                self.assertEqual(
                    (each.strides, each.tolist(), each.flags.writeable), (array.strides, array.tolist(), True)
                )
            if dtype != "O":
                self.assertEqual(
                    checkpoint.restore(named=np.empty(array.shape, dtype))["named"].tolist(), array.tolist()
                )

    def test_keys_that_collide_are_refused_and_as_many_others_are_not(self):
        for kind in "set", "frozenset", "dict":

            def table(step):
                keys = [["int", hex(i * step)] for i in range(60_000)]
                return forged([kind, [[key, None] for key in keys], []] if kind == "dict" else [kind, *keys])

            self.assertEqual(len(_values.loads(table(1 << 61))), 60_000)
            self.assertRaisesRegex(ValueError, "collide", _values.loads, table(sys.hash_info.modulus))

    def test_keys_with_different_hashes_along_one_sequence_of_probes_are_refused(self):
        mask = (1 << 16) - 1
        run = list(itertools.accumulate(range(21_000), lambda slot, _: (5 * slot + 1) & mask))
        early, taken = set(run[:10_000]), set(run)

        def falls_into_run(key):
            slot = key & mask
            while key and slot in taken:
                key >>= 5
                slot = (5 * slot + 1 + key) & mask
            return not key and slot in early

        late = itertools.islice(filter(falls_into_run, itertools.count(mask + 1)), 5000)
        self.assertRaisesRegex(ValueError, "collide", _values.loads, _values.dumps(dict.fromkeys([*run, *late])))

    def test_the_numbers_of_shared_values_cannot_be_made_to_collide(self):
        document = ["list", *(["first", i * sys.hash_info.modulus, ["list"]] for i in range(100))]
        self.assertRaises(ValueError, _values.loads, forged(document))

    def test_regular_keys_are_not_refused(self):
        tables = [[i << shift for i in range(3000)] for shift in range(0, 64, 3)]
        tables += [
            [1 << i for i in range(3000)],
            [i / 1024 for i in range(3000)],
            list(itertools.product(range(-2, 2), repeat=6)),
        ]
        for keys in tables:
            for table in set(keys), dict.fromkeys(keys):
                self.assertEqual(_values.loads(_values.dumps(table)), table)

    def test_a_value_is_not_refused_for_the_time_that_loading_it_takes(self):
        def slowly(plain):  # It stands for a collection of a large heap, or a signal's handler, while a key is loaded.
            end = time.thread_time() + 1.2
            while time.thread_time() < end:
                pass
            return Code()

        data = _values.dumps({Code(): 1}, to_plain=lambda _: 0)
        self.assertEqual(len(_values.loads(data, from_plain=slowly)), 1)

    def test_nothing_is_shared_that_is_slow_to_hash(self):
        for slow in ["int", "0x" + "f" * 100], ["range", 0, 1 << 400, 1], "text", ["dtype", "<u8"]:
            self.assertRaisesRegex(ValueError, "shared", _values.loads, forged(["first", 0, slow]))

    def test_no_value_is_loaded_that_would_overflow_the_stack_when_it_is_freed(self):
        for link in (
            lambda last: ["objects", [1], last],
            lambda last: ["deque", None, last],
            lambda last: ["defaultdict", "list", [[0, last]]],
        ):
            self.assertRaises(ValueError, _values.loads, forged(chain(10_000, link)))

    def test_damaged_values_raise_nothing_else(self):
        whole, draw = _values.dumps(PLAIN[4:]), random.Random(0)
        for _ in range(3000):
            data = bytearray(whole)
            data[draw.randrange(len(data))] = draw.choice(b'0129-"[],aO')
            try:
                _values.loads(data)
            except ValueError:
                pass


if __name__ == "__main__":
    unittest.main()

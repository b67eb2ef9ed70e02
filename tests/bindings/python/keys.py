"""The keys that plain data takes. Several tests are named after their pages in journal/bugs."""

import collections
import dataclasses
import enum
import faulthandler
import functools
import itertools
import resource
import struct
import unittest
from unittest import mock

import numpy as np
from values import Colour, Frozen, Hashed, Pair, forged

import sennit
from sennit import _values

OWN = "own hash or comparison"


@dataclasses.dataclass(frozen=True)
class Account:
    number: object
    entries: object = dataclasses.field(hash=False)


@dataclasses.dataclass
class Numbered:
    number: int
    entries: object

    def __hash__(self):
        return self.number


class Walking(Numbered):
    def __hash__(self):
        return hash(repr(self.entries))


class WalkingPair(collections.namedtuple("WalkingPair", "left right")):
    def __hash__(self):
        return hash(repr(self))


class Comparing(enum.Enum):
    one = 1
    __hash__ = enum.Enum.__hash__

    def __eq__(self, other):
        return repr(self) == repr(other)


@dataclasses.dataclass
class Remarked:
    held: object
    remark: object = dataclasses.field(compare=False)


@dataclasses.dataclass(eq=False)
class Node:
    neighbours: list


@dataclasses.dataclass(frozen=True)
class Cell:
    x: int
    y: int
    terrain: object = dataclasses.field(compare=False)


@functools.cache
def in_order(edges):
    return tuple(sorted(edges))


@dataclasses.dataclass(frozen=True)
class Graph:
    edges: tuple
    options: dict

    def __hash__(self):
        return hash(in_order(self.edges))


@dataclasses.dataclass
class Word:
    text: str
    vocabulary: dict

    def __hash__(self):
        return self.vocabulary.get(self.text)


def alone():
    """A job of one rank, which loads its own bytes as it would a peer's. A call that fails uses it up."""
    return sennit.join(manual=sennit.ManualLaunch(0, 1))


def record(kind, entries):
    return ["record", __name__, kind, None, [["number", 1], ["entries", entries]]]


def doubled(last):
    return ["list", last, last]


def two_chains(link=doubled):
    """Two values of 60 levels each, whose tops have the numbers 59 and 119."""
    return [["first", at, link(["same", at - 1] if at % 60 else 0)] for at in range(120)]


class Keys(unittest.TestCase):
    def setUp(self):
        self.job = self.enterContext(alone())

    def assert_forgery_is_refused(self, reason, document, blobs=b""):
        """Within 10 s and 300 MB."""
        data = bytearray(forged(document, blobs))
        before = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
        faulthandler.dump_traceback_later(10, exit=True)
        with alone() as job, mock.patch.object(_values, "dumps", return_value=data):
            self.assertRaisesRegex(ValueError, reason, job.all_gather, None)
        faulthandler.cancel_dump_traceback_later()
        self.assertLess(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before, 300_000)

    def only_as_pickle(self, value):
        with alone() as job:
            self.assertRaisesRegex(TypeError, f"{OWN}.*allow_pickle", job.all_gather, value)
        return self.job.all_gather(value, allow_pickle=True)[0]

    def test_own_hash_walks_shared_lists(self):
        top = ["same", 59]
        for key in record("Walking", top), ["record", __name__, "WalkingPair", ["tuple", top, 0], []]:
            for table in ["set", key], ["frozenset", ["tuple", key]], ["dict", [[key, 0]], []]:
                self.assert_forgery_is_refused(OWN, ["list", *two_chains(), table])

    def test_compared_arrays_broadcast(self):
        shapes = [20_000, 1], [1, 20_000]
        keys = (record("Account", ["array", ["dtype", "|u1"], shape, 20_000]) for shape in shapes)
        self.assert_forgery_is_refused(OWN, ["set", *keys], bytes(40_000))

    def test_shared_lists_slow_keys(self):
        links = (
            doubled,
            lambda last: ["dict", [["a", last], ["b", last]], []],
            lambda last: ["namespace", [["a", last], ["b", last]]],
            lambda last: ["objects", [1], ["list", last, last]],
            lambda last: ["record", __name__, "Remarked", None, [["held", ["tuple", last, last]]]],
            lambda last: ["record", "values", "Slotted", None, [["held", ["tuple", last, last]]]],
        )
        for kind, link in itertools.product(("Account", "Numbered"), links):
            keys = record(kind, ["same", 59]), record(kind, ["same", 119])
            for table in ["set", *keys], ["dict", [[["tuple", key], 0] for key in keys], []]:
                self.assert_forgery_is_refused(OWN, ["list", *two_chains(link), table])
        # This mapping is empty until the keys go into it.
        keys = record("Account", ["same", 120]), record("Account", ["list", ["same", 120]])
        items = [[0, ["same", 59]], *([key, 0] for key in keys)]
        self.assert_forgery_is_refused(OWN, ["list", *two_chains(), ["first", 120, ["dict", items, []]]])

    def test_numpy_hides_rehearsal_failure(self):
        deep = [["first", 120 + at, ["list", ["same", 119 + at]] if at % 400 else ["list"]] for at in range(800)]
        tops = (519, 59), (919, 119)
        keys = (record("Numbered", ["list", ["objects", [1], ["same", a]], ["same", b]]) for a, b in tops)
        self.assert_forgery_is_refused(OWN, ["list", *two_chains(), *deep, ["set", *keys]])

    def test_numpy_key_unpacks_range(self):
        numbers = next(each for each in map(range, itertools.count(20_000_000)) if hash(hash(each)) == hash(each))
        parts = ["scalar", ["dtype", "<i8"], [], 8], ["range", 0, len(numbers), 1]
        for wrap in lambda part: part, lambda part: ["tuple", 1, part], lambda part: ["frozenset", 1, part]:
            for keys in itertools.permutations(map(wrap, parts)):
                self.assert_forgery_is_refused("same hash", ["set", *keys], struct.pack("<q", hash(numbers)))

    def test_numpy_is_not_compared_within_a_record_either(self):
        numbers, dtype = ["range", 0, 1 << 20, 1], ["dtype", "|V0"]
        others = numbers, ["tuple", dtype, numbers], ["same", 19]
        for parts in itertools.product((dtype, ["scalar", dtype, [], 0]), others):
            keys = (record("Account", part) for part in parts)
            self.assert_forgery_is_refused(OWN, ["list", *two_chains(), ["set", *keys]])

    def test_honest_keys_refused(self):
        terrain, places = np.zeros((200, 200)), range(-5, 5)
        visited = {Cell(x, y, terrain) for x in places for y in places}
        self.assertEqual(self.only_as_pickle(visited), visited)
        checkpoint = sennit.Checkpoint(self.enterContext(alone()))
        checkpoint.save(visited=1)
        self.assertRaisesRegex(TypeError, f"Cell has its {OWN}", checkpoint.save, visited=visited)
        self.assertEqual(checkpoint.restore(), {"visited": 1})

    def test_stand_ins_stay_in_caches(self):
        options = {}
        theirs = self.only_as_pickle({Graph(tuple((at, to) for to in range(20)), options) for at in (0, 10, 20)})
        self.assertTrue(all(graph in theirs for graph in theirs for _ in range(10_000)))

    def test_lookup_pays_for_whole_table(self):
        vocabulary = {f"w{at}": at for at in range(5000)}
        words = [{Word(text, vocabulary)} for text in list(vocabulary)[:1000]]
        self.assertEqual(len(self.only_as_pickle([vocabulary, words])[1]), 1000)

    def test_such_a_class_is_refused_anywhere_in_a_key(self):
        for part in Frozen(1, 2), Hashed("a"), Account(1, [2]), WalkingPair(1, 2), Comparing.one:
            for table in {part}, {part: 0}, {(1, part): 0}, {Pair(1, frozenset([part]))}:
                self.assertEqual(self.only_as_pickle(table), table)

    def test_other_keys_come_back_even_if_their_hashes_are_equal(self):
        places = np.arange(-5, 5)  # -1 and -2 have one hash.
        for keys in (
            {(x, y, Colour.red, range(100), x.dtype) for x in places for y in places},
            {(x, range(1 << 70)) for x in (-1, -2)},
            {Pair(x, range(1 << 20)) for x in places},
            {frozenset([x, (x, "a")]) for x in places} | {"", np.int8(0)},
        ):
            self.assertEqual(self.job.all_gather(keys), [keys])

    def test_a_key_that_is_compared_by_identity_stays_one_object(self):
        node = Node(list(range(1000)))
        node.neighbours.append(node)
        got, keys = self.job.all_gather([node, {(node, -1), (node, -2), (Colour.red, 1j, node)}])[0]
        self.assertEqual(keys, {(got, -1), (got, -2), (Colour.red, 1j, got)})


unittest.main()

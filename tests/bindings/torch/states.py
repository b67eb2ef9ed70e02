"""What a rank's state is once it has taken the furthest rank's, and which states are refused."""

import collections
import dataclasses
import functools
import sys
import types
import unittest

import torch

from sennit.torch import State, survive
from sennit.torch._plain import from_plain


class Slotted:
    __slots__ = ("held",)

    def __init__(self, held):
        self.held = held


@dataclasses.dataclass(unsafe_hash=True)
class Key:
    parts: tuple


Pair = collections.namedtuple("Pair", "held count")


def taken(own, furthest):
    own._load(furthest._save())
    return own


class States(unittest.TestCase):
    def test_a_forged_tensor_cannot_have_so_many_dimensions_that_loading_it_takes_hours(self):
        forged = "tensor", torch.uint8, [1] * 1000, list(range(1000)), torch.zeros(1, dtype=torch.uint8).numpy()
        self.assertRaises(ValueError, from_plain, forged)

    def test_what_would_be_trained_as_a_copy_is_refused(self):
        model = torch.nn.Linear(1, 1)
        for held in model, model.weight, torch.optim.SGD(model.parameters(), lr=1):
            for holder in (types.SimpleNamespace(held=[held]), Slotted(held), Pair(held, 0), collections.deque([held]),
                           {held: 0}, functools.partial(print, held), [{"deep": Slotted(held)}]):
                with self.subTest(holder=holder), self.assertRaisesRegex(TypeError, "`trainer`.*load_state_dict"):
                    State(trainer=holder)._save()

    def test_that_is_refused_before_training_even_in_a_job_of_one(self):
        with self.assertRaisesRegex(TypeError, "`trainer`"):
            survive(lambda state: None, State(trainer=Slotted(torch.nn.Linear(1, 1))))

    def test_other_objects_are_pickled_only_if_that_is_allowed(self):
        self.assertRaisesRegex(TypeError, "allow_pickle", survive, print, State(log=Slotted(1)))
        own, furthest = State(), State(log=Slotted(torch.ones(1)), model=torch.nn.Linear(1, 1))
        own.model = torch.nn.Linear(1, 1)
        self.assertRaises(ValueError, own._load, furthest._save(allow_pickle=True))
        own._load(furthest._save(allow_pickle=True), allow_pickle=True)
        self.assertEqual((own.log.held.item(), own.model.weight), (1, furthest.model.weight))

    def test_an_object_that_comes_later_is_refused_before_any_failure(self):
        (state := State())._check(allow_pickle=False)
        self.assertRaisesRegex(TypeError, "allow_pickle", setattr, state, "log", Slotted(1))

    def test_what_cannot_be_copied_after_training_is_kept_by_those_who_have_it(self):
        def state_with(held):
            optimizer = torch.optim.SGD(torch.nn.Linear(1, 1).parameters(), lr=1)
            optimizer.param_groups[0]["note"] = Slotted(held)
            return State(optimizer=optimizer, log=[held, Slotted(held), collections.defaultdict(lambda: 0), Slotted(optimizer)])

        same, other, furthest = state_with(1), state_with(2), state_with(1)
        self.assertRaises(Exception, furthest._save)
        log = list(furthest.log)
        with self.assertLogs("sennit"):
            saved = furthest._save(has_trained=True)
        for state in same, other, furthest:
            state._load(saved)
        self.assertEqual(furthest.log, log)
        self.assertEqual((same.log[1].held, same.optimizer.param_groups[0]["note"].held, other.log[0]), (1, 1, 1))
        for stand_in in other.log[1], other.optimizer.param_groups[0]["note"]:
            self.assertRaisesRegex(AttributeError, "not copied.*allow_pickle", getattr, stand_in, "held")
        self.assertEqual(taken(same, other).log[1].held, 1)

    def test_what_could_not_be_loaded_does_not_cost_the_rest(self):
        queue, tree, key = collections.deque(), {}, Key(tuple(range(200)))
        queue.append(queue)
        tree["root"] = tree
        colliding = {i * sys.hash_info.modulus for i in range(3000)}
        tables = functools.reduce(lambda inner, _: collections.defaultdict(list, inner=inner), range(20), 0)
        lists = functools.reduce(lambda inner, _: [inner], range(150), 0)
        for is_kept_apart, value in ((True, queue), (True, colliding), (True, dict.fromkeys(colliding)),
                                     (False, tables), (False, lists), (True, tree), (False, {key: 1})):
            furthest = State(7, key=key, log=[1, value], model=torch.nn.Linear(1, 1))
            self.assertRaises(Exception, furthest._save)
            with self.assertLogs("sennit"):
                saved = furthest._save(has_trained=True)
            for state in (replacement := State(log=[], model=torch.nn.Linear(1, 1))), furthest:
                state._load(saved)
                self.assertEqual((state.step, state.key, state.model.weight), (7, key, furthest.model.weight))
            self.assertIs(furthest.log[1], value)
            self.assertRaisesRegex(AttributeError, "not copied", getattr, replacement.log[1] if is_kept_apart else replacement.log, "pop")

    def test_neither_does_a_graph_or_a_long_chain(self):
        nodes = [{} for _ in range(30)]
        for node in nodes:
            node.update(enumerate(nodes))

        def save(state, depth):  # It matters which call meets the recursion limit.
            return save(state, depth - 1) if depth else state._save(has_trained=True)

        chain = functools.reduce(lambda inner, _: [inner], range(3000), 0)
        for value, depth in (chain, 0), *((nodes, depth) for depth in range(4)):
            furthest = State(7, log=value, model=torch.nn.Linear(1, 1))
            with self.assertLogs("sennit"):
                saved = save(furthest, depth)
            for state in furthest, State(log=[], model=torch.nn.Linear(1, 1)):
                state._load(saved)
                self.assertEqual((state.step, state.model.weight), (7, furthest.model.weight))

    def test_nothing_stands_in_for_what_is_trained(self):
        """A loop has names of its own for these, and would never touch the stand-in."""
        model, tree = torch.nn.Linear(1, 1), functools.reduce(lambda inner, _: [inner], range(150), 0)
        optimizer = torch.optim.SGD([{"params": model.parameters(), "tree": tree}], 1)
        for value in (optimizer, [tree, model], {"tree": tree, "weights": [model.weight]}):
            with self.assertLogs("sennit"):
                self.assertRaisesRegex(TypeError, "`parts`.*in place", State(parts=value)._save, has_trained=True)

    def test_a_cycle_does_not_cost_what_is_trained(self):
        def state_with(has_cycles):
            model, tree = torch.nn.Linear(1, 1), {}
            optimizer = torch.optim.SGD(model.parameters(), 1 + has_cycles)
            parts = {"model": model, "inner": [optimizer]}
            if has_cycles:
                tree["root"] = optimizer.param_groups[0]["tree"] = parts["tree"] = tree
                optimizer.param_groups[0]["group"] = optimizer.param_groups[0]
                parts["child"] = {"parent": parts}
                parts["inner"].append(parts)
            return State(parts=parts), model, optimizer

        (furthest, trained, _), (replacement, model, optimizer) = state_with(True), state_with(False)
        child = furthest.parts["child"]
        with self.assertLogs("sennit"):
            saved = furthest._save(has_trained=True)
        for state in replacement, furthest:
            state._load(saved)
        self.assertEqual((model.weight, optimizer.param_groups[0]["lr"]), (trained.weight, 2))
        self.assertIs(furthest.parts["child"], child)
        for stand_in in optimizer.param_groups[0]["tree"], replacement.parts["child"], replacement.parts["inner"][1]:
            self.assertRaisesRegex(AttributeError, "not copied.*cycle", getattr, stand_in, "pop")

    def test_tensors_keep_their_types_and_layouts(self):
        tensors = [torch.rand(2, 3, 4, 5).contiguous(memory_format=torch.channels_last), torch.rand(3, 2).T.bfloat16(),
                   torch.tensor(True), torch.empty(0, 2), torch.rand(2, dtype=torch.complex64).conj()]
        state = taken(State(), State(tensors=tensors, others=(torch.Size([1]), torch.int8, torch.device("cpu"))))
        torch.testing.assert_close(state.tensors, tensors, rtol=0, atol=0, check_stride=True)
        self.assertEqual(state.others, (torch.Size([1]), torch.int8, torch.device("cpu")))

    def test_an_optimizers_state_is_not_cast_to_its_parameters_dtype(self):
        own, given = (torch.optim.SGD([torch.nn.Parameter(torch.zeros(1).bfloat16())], lr=1) for _ in range(2))
        given.state[given.param_groups[0]["params"][0]] = {"master": torch.tensor([1.001]), "count": torch.tensor(257)}
        taken(State(optimizer=own), State(optimizer=given))
        torch.testing.assert_close(list(own.state.values()), list(given.state.values()), rtol=0, atol=0)

    def test_schedulers_go_on_from_the_furthest_ranks_also_in_a_list(self):
        schedulers = torch.optim.lr_scheduler
        for make in (lambda o: schedulers.LambdaLR(o, lambda step: 0.9**step), lambda o: schedulers.OneCycleLR(o, 1, 20),
                     lambda o: schedulers.CyclicLR(o, 0.1, 1, 4), lambda o: schedulers.MultiStepLR(o, [2, 4]),
                     lambda o: schedulers.SequentialLR(o, [schedulers.LinearLR(o), schedulers.OneCycleLR(o, 1, 20)], [2])):
            optimizers = [torch.optim.SGD(torch.nn.Linear(1, 1).parameters(), lr=1, momentum=0.5) for _ in range(2)]
            own, furthest = (State(optimizer=each, schedules=[make(each)]) for each in optimizers)
            for state in furthest, furthest, furthest, None, own, furthest:
                taken(own, furthest) if state is None else (state.optimizer.step(), state.schedules[0].step())
            self.assertEqual(own.optimizer.param_groups[0]["lr"], furthest.optimizer.param_groups[0]["lr"])

    def test_other_values_are_copied(self):
        state = taken(State(log=Pair(torch.zeros(1), 0)), State(log=Pair(torch.ones(1), 1)))
        self.assertEqual((state.log.held.item(), state.log.count), (1, 1))

    def test_a_frozen_parameter_is_restored_in_place(self):
        for thawed in False, True:
            own = torch.nn.Parameter(torch.zeros(1), requires_grad=False)
            state = taken(State(scale=own), State(scale=torch.nn.Parameter(torch.ones(1), requires_grad=thawed)))
            self.assertIs(state.scale, own)
            self.assertEqual((own.item(), own.requires_grad), (1, thawed))

    def test_a_parameter_that_has_grown_is_still_the_optimizers(self):
        own = torch.nn.Parameter(torch.zeros(1))
        state = taken(State(table=own), State(table=torch.nn.Parameter(torch.ones(2))))
        self.assertIs(state.table, own)
        self.assertEqual(own.tolist(), [1, 1])

    def test_a_model_takes_the_furthest_ranks_modes_and_frozen_layers(self):
        for wrap in (lambda model: model), (lambda model: [model]):
            own, given = (torch.nn.Sequential(torch.nn.Linear(1, 1), torch.nn.Dropout()) for _ in range(2))
            own.eval()  # This rank was still validating.
            given[0].eval().bias.requires_grad_(False)
            taken(State(model=wrap(own)), State(model=wrap(given)))
            self.assertEqual([module.training for module in own.modules()], [True, False, True])
            self.assertEqual([parameter.requires_grad for parameter in own.parameters()], [True, False])

    def test_a_model_may_be_frozen_by_torchscript_or_still_lazy(self):
        for make in lambda: torch.jit.freeze(torch.jit.script(torch.nn.Linear(1, 1).eval())), lambda: torch.nn.LazyLinear(1):
            own = make()
            self.assertIs(taken(State(model=own), State(model=make())).model, own)

    def test_an_optimizer_that_this_rank_lacks_is_not_copied(self):
        optimizer = torch.optim.SGD(torch.nn.Linear(1, 1).parameters(), lr=1)
        for own, given in (None, [optimizer]), ([], [optimizer]), ({}, {"first": optimizer}):
            with self.subTest(own=own), self.assertRaisesRegex(TypeError, "before calling `survive`"):
                taken(State(optimizers=own), State(optimizers=given))

    def test_an_attribute_that_the_furthest_rank_lacks_is_dropped(self):
        self.assertFalse(hasattr(taken(State(warming_up=True), State(step=9)), "warming_up"))

    def test_a_model_that_this_rank_lacks_does_not_become_a_dictionary(self):
        with self.assertRaisesRegex(TypeError, "`best`"):
            taken(State(best=None), State(best=torch.nn.Linear(1, 1)))


unittest.main()

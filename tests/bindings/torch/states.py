"""What a state is once a commit has been put back into it, or into a replacement's, and which states are refused."""

import collections
import contextlib
import copy
import dataclasses
import datetime
import functools
import logging
import pickle
import random
import sys
import types
import unittest
from collections.abc import Callable
from typing import Any
from unittest import mock

import numpy as np
import torch
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.powerSGD_hook import PowerSGDState
from torch.nn.utils import prune
from torch.utils.data import DataLoader

from sennit.torch import State, survive
from sennit.torch._commits import Commits
from sennit.torch._hooks import Hooks
from sennit.torch._inventory import Inventory
from sennit.torch._lost_state import LostState
from sennit.torch._resizing import Resizing
from sennit.torch._storages import StorageWriter, View


class Slotted:
    __slots__ = ("held",)

    def __init__(self, held: Any):
        self.held = held


@dataclasses.dataclass
class Progress:
    held: Any


class Buffering:
    def __init__(self) -> None:
        self.items: list[int] = []

    def state_dict(self) -> dict[str, Any]:
        return {"items": self.items}

    def load_state_dict(self, saved: dict[str, Any]) -> None:
        self.items.clear()
        self.items += saved["items"]


Pair = collections.namedtuple("Pair", "held count")
Change = Callable[[State], object]


def commit_of(inventory: Inventory) -> tuple[Any, dict[str, bytes]]:
    packed = inventory.pack(storages := StorageWriter())
    return packed, {name: bytes(each) for name, each in storages.buffers().items()}


def taken(own: State, other: State, change: Change = id, **options: bool) -> State:
    """`own`, as the replacement of a rank that began with `other`, and committed after the change."""
    ours, theirs = (Inventory(vars(each), **{"allow_pickle": False, **options}) for each in (own, other))
    change(other)
    ours.unpack(*commit_of(theirs))
    return own


def taken_back(state: State, change: Change) -> State:
    commit = commit_of(inventory := Inventory(vars(state), False))
    change(state)
    inventory.unpack(*commit)
    return state


def model_with(**attributes: Any) -> State:
    vars(model := nn.Linear(1, 1)).update(attributes)
    return State(model=model)


class Restoring(unittest.TestCase):
    def test_what_is_trained_is_restored_in_place_within_anything(self) -> None:
        holders = [types.SimpleNamespace, Progress, lambda held: Pair(held, 0), lambda held: collections.deque([held])]
        pickled = [Slotted, lambda held: functools.partial(print, held), lambda held: [{"deep": Slotted(held)}]]
        for hold in *holders, lambda held: {held: 0}, *pickled:
            own, other = nn.Linear(1, 1), nn.Linear(1, 1)
            taken(State(trainer=hold(held=own)), State(trainer=hold(held=other)), allow_pickle=hold in pickled)
            self.assertEqual(own.weight, other.weight)

    def test_objects_keep_their_own_contents_when_they_change_places(self) -> None:
        def swap(state: State) -> None:
            state.best, state.old, state.new = state.old, state.new, state.old

        own, other = (State(best=None, old=nn.Linear(1, 1), new=nn.Linear(1, 1)) for _ in range(2))
        first, weight = own.old, other.old.weight
        taken(own, other, swap)
        self.assertTrue(own.best is own.new is first and first.weight == weight)

    def test_containers_are_restored_in_place(self) -> None:
        def state_of(number: int) -> State:
            table = collections.defaultdict(lambda: 0, {number: number})
            return State(log=[number], table=table, seen={number}, array=np.full(1, number), progress=Progress(number))

        before = dict(vars(own := state_of(0)))
        self.assertEqual(vars(taken(own, state_of(1))), vars(state_of(1)))
        self.assertTrue(all(vars(own)[name] is value for name, value in before.items()))

    def test_a_holder_gets_a_copy_of_its_state_dict(self) -> None:
        own = taken(State(log=Buffering()), State(log=Buffering()), lambda state: state.log.items.append(1))
        self.assertEqual(own.log.items, [1])

    def test_a_cycle_is_kept(self) -> None:
        def tie(state: State) -> None:
            group = state.parts["inner"][0].param_groups[0]
            group.update(lr=2, group=group, tree={"parent": state.parts})

        def state_with(model: nn.Module) -> State:
            return State(parts={"model": model, "inner": [torch.optim.SGD(model.parameters(), 1)]})

        own = taken(state_with(model := nn.Linear(1, 1)), state_with(trained := nn.Linear(1, 1)), tie)
        group = own.parts["inner"][0].param_groups[0]
        self.assertEqual((model.weight, group["lr"]), (trained.weight, 2))
        self.assertTrue(group["group"] is group and group["tree"]["parent"] is own.parts)

    def test_tensors_keep_their_types_and_layouts(self) -> None:
        tensors = [
            torch.rand(2, 3, 4, 5).contiguous(memory_format=torch.channels_last),
            torch.rand(3, 2).T.bfloat16(),
            torch.tensor(True),
            torch.empty(0, 2),
            torch.rand(2, dtype=torch.complex64).conj(),
            torch.rand(2, dtype=torch.complex64).conj().imag,
            torch.rand(100)[37::3],
            torch.rand(3).expand(2, 3),
        ]
        others = torch.Size([1]), torch.int8, torch.device("cpu"), torch.per_tensor_affine
        for own in State(), State(tensors=[torch.ones(3).expand(2, 3) for _ in tensors]):
            state = taken(own, State(tensors=tensors, others=others, sparse=torch.eye(2).to_sparse()))
            torch.testing.assert_close(state.tensors, tensors, rtol=0, atol=0, check_stride=True)
            self.assertEqual((state.others, state.sparse.to_dense().tolist()), (others, [[1, 0], [0, 1]]))

    def test_views_stay_views_and_their_neighbours_are_left_alone(self) -> None:
        state = taken(State(), State(whole=(whole := torch.zeros(40)), part=whole[30:]))
        state.whole += 1
        self.assertEqual(state.part.sum(), 10)
        taken(State(column=(table := torch.zeros(2, 2))[:, 0]), State(column=torch.ones(2, 2)[:, 0]))
        self.assertEqual(table.tolist(), [[1, 0], [1, 0]])

    def test_an_optimizers_state_is_not_cast_to_its_parameters_dtype(self) -> None:
        for is_for_others in False, True:
            own, given = (torch.optim.SGD([nn.Parameter(torch.zeros(1).bfloat16())], lr=1) for _ in range(2))
            expected = {"master": torch.tensor([1.001]), "count": torch.tensor(257)}
            given.state[given.param_groups[0]["params"][0]], parameter = expected, own.param_groups[0]["params"][0]
            taken(State(optimizer=own), State(optimizer=given), is_for_others=is_for_others)
            torch.testing.assert_close(own.state[parameter], expected, rtol=0, atol=0)

    def test_schedulers_go_on_also_in_a_list(self) -> None:
        def step(state: State, count: int = 3) -> float:
            for _ in range(count):
                state.optimizer.step()
                state.schedules[0].step()
            return state.optimizer.param_groups[0]["lr"]

        schedulers = torch.optim.lr_scheduler
        for make in (
            lambda o: schedulers.LambdaLR(o, lambda step: 0.9**step),
            lambda o: schedulers.OneCycleLR(o, 1, 20),
            lambda o: schedulers.CyclicLR(o, 0.1, 1, 4),
            lambda o: schedulers.MultiStepLR(o, [2, 4]),
            lambda o: schedulers.SequentialLR(o, [schedulers.LinearLR(o), schedulers.OneCycleLR(o, 1, 20)], [2]),
        ):
            for allow_pickle in False, True:
                optimizers = [torch.optim.SGD(nn.Linear(1, 1).parameters(), lr=1, momentum=0.5) for _ in range(2)]
                own, other = (State(optimizer=each, schedules=[make(each)]) for each in optimizers)
                self.assertEqual(step(taken(own, other, step, allow_pickle=allow_pickle), 1), step(other, 1))

    def test_generators_go_on_and_at_the_start_stay_each_ranks_own(self) -> None:
        def seeded(seed: int) -> State:
            others = [random.Random(seed), np.random.RandomState(seed), np.random.default_rng(seed)]
            return State(torchs=torch.Generator().manual_seed(seed), others=others)

        def draw(state: State) -> list[float]:
            return [torch.rand((), generator=state.torchs).item(), *(each.random() for each in state.others)]

        for own in seeded(0), State():
            self.assertEqual(draw(taken(own, other := seeded(1), draw)), draw(other))
        self.assertEqual(draw(taken(seeded(0), seeded(1), is_for_others=True)), draw(seeded(0)))

    def test_a_frozen_parameter_is_restored_in_place(self) -> None:
        for thawed in False, True:
            own = nn.Parameter(torch.zeros(1), requires_grad=False)
            state = taken(State(scale=own), State(scale=nn.Parameter(torch.ones(1), requires_grad=thawed)))
            self.assertIs(state.scale, own)
            self.assertEqual((own.item(), own.requires_grad), (1, thawed))

    def test_a_parameter_that_has_grown_is_still_the_optimizers(self) -> None:
        own = nn.Parameter(torch.zeros(1))
        self.assertIs(taken(State(table=own), State(table=nn.Parameter(torch.ones(2)))).table, own)
        self.assertEqual(own.tolist(), [1, 1])

    def test_a_model_gets_its_modes_and_frozen_layers(self) -> None:
        for wrap in (lambda model: model), (lambda model: [model]):
            own, given = (nn.Sequential(nn.Linear(1, 1), nn.Dropout()) for _ in range(2))
            own.eval()
            given[0].eval().bias.requires_grad_(False)
            taken(State(model=wrap(own)), State(model=wrap(given)))
            self.assertEqual([module.training for module in own.modules()], [True, False, True])
            self.assertEqual([parameter.requires_grad for parameter in own.parameters()], [True, False])

    def test_a_modules_attributes_are_committed_but_at_the_start_stay_each_ranks_own(self) -> None:
        constants = {"file": sys.stdout, "log": logging.getLogger("a"), "call": lambda: 0, "config": Slotted(1)}
        own = taken(model_with(rank=1, **constants), model_with(rank=0, **constants)).model
        self.assertEqual((own.rank, {name: vars(own)[name] for name in constants}), (0, constants))
        self.assertEqual(taken(model_with(_hook_scale=1), model_with(_hook_scale=2)).model._hook_scale, 2)
        own = taken(model_with(rank=1), other := model_with(rank=0), is_for_others=True).model
        self.assertEqual((own.rank, own.weight), (1, other.model.weight))

    def test_torchs_own_layers_compute_the_same_in_a_replacement(self) -> None:
        def run(state: State) -> list[Any]:
            torch.manual_seed(0)
            return state.model(torch.rand(3, 2, 2))[0].tolist()

        for make in (
            lambda: torch.jit.script(nn.BatchNorm1d(2)),
            lambda: torch.jit.trace(nn.Linear(2, 2), torch.ones(2)),
            lambda: nn.LSTM(2, 2),
            lambda: nn.TransformerEncoderLayer(2, 1, 4),
            lambda: nn.utils.weight_norm(nn.Linear(2, 2)),
            lambda: nn.utils.parametrizations.spectral_norm(nn.Linear(2, 2)),
            lambda: prune.random_unstructured(nn.Linear(2, 2), "weight", 2),
        ):
            own, other = State(model=make()), State(model=make())
            with self.subTest(model=type(own.model)):
                self.assertEqual(run(taken(own, other, run)), run(other))
                torch.testing.assert_close(own.model.state_dict(), other.model.state_dict(), rtol=0, atol=0)

    def test_a_model_may_be_frozen_by_torchscript(self) -> None:
        own, other = (torch.jit.freeze(torch.jit.script(nn.Linear(1, 1).eval())) for _ in range(2))
        self.assertIs(taken(State(model=own), State(model=other)).model, own)

    def test_what_was_added_since_the_commit_is_dropped(self) -> None:
        def add(state: State) -> None:
            state.warming_up, state.model.cache, state.model.head = True, torch.ones(1), nn.Tanh()

        state = taken_back(model_with(), add)
        self.assertFalse(hasattr(state, "warming_up") or hasattr(state.model, "cache") or hasattr(state.model, "head"))

    def test_a_parameter_keeps_its_attributes(self) -> None:
        own = taken(model_with(), model_with(), lambda state: setattr(state.model.weight, "velocity", torch.ones(1)))
        self.assertEqual(own.model.weight.velocity, 1)

    def test_only_the_hooks_from_before_the_start_outlive_a_failure(self) -> None:
        def add_hooks(name: str) -> None:
            model.register_forward_hook(lambda *_: calls.append(name))
            model.weight.register_hook(lambda _: calls.append(name))

        model, calls = nn.Linear(1, 1), []
        add_hooks("early")
        hooks = Hooks(Inventory({"model": model}, False))
        add_hooks("late")
        hooks.drop_later()
        model(torch.ones(1)).backward()
        self.assertEqual(calls, ["early"] * 2)

    def test_what_a_modules_function_encloses_is_restored_in_place(self) -> None:
        def with_closure() -> State:
            def scale(inputs: int) -> float:
                calls.append(inputs)
                return float(total.add_(inputs)) * len(calls) + state.step

            calls: list[int] = []
            total, state = torch.zeros(1), model_with(scale=scale)
            return state

        self.assertEqual(taken(with_closure(), with_closure(), lambda state: state.model.scale(2)).model.scale(3), 10)

    def test_the_loop_may_copy_its_state(self) -> None:
        (state := State(noise=1.0))._keeper = lambda: None
        for each in pickle.loads(pickle.dumps(state)), copy.deepcopy(state):
            self.assertEqual((each.noise, type(each._keeper)), (1, type(State()._keeper)))


class Refusing(unittest.TestCase):
    def test_a_forged_tensor_cannot_take_hours_to_load_or_reach_beyond_its_bytes(self) -> None:
        memory = torch.zeros(1, dtype=torch.uint8)
        self.assertRaises(ValueError, View("torch.uint8", 0, (1,) * 1000, (1,) * 1000).within, memory, 0)
        self.assertRaises(ValueError, View("torch.load", 0, (), ()).within, memory, 0)
        self.assertRaises(RuntimeError, View("torch.uint8", 0, (2,), (1,)).within, memory, 0)

    def test_other_objects_are_refused_before_training_unless_pickles_are_allowed(self) -> None:
        self.assertRaisesRegex(TypeError, "`state.log`.*allow_pickle", survive, print, State(log=Slotted(1)))
        other = State(log=Slotted(torch.ones(1)))
        self.assertRaises(ValueError, Inventory({}, False).unpack, *commit_of(Inventory(vars(other), True)))
        self.assertEqual(taken(State(), other, allow_pickle=True).log.held, 1)

    def test_what_comes_later_and_could_not_be_loaded_is_refused_by_the_next_commit(self) -> None:
        queue: collections.deque[Any] = collections.deque()
        queue.append(queue)
        colliding = {i * sys.hash_info.modulus for i in range(3000)}
        tables = functools.reduce(lambda inner, _: collections.defaultdict(list, inner=inner), range(20), 0)
        chains = [functools.reduce(lambda inner, _: [inner], range(length), 0) for length in (150, 3000)]
        objects = Slotted(1), datetime.date.min, lambda: 0, collections.defaultdict(lambda: 0)
        for value in queue, colliding, dict.fromkeys(colliding), tables, *chains, *objects:
            inventory = Inventory({"log": (log := [])}, False)
            log.append(value)
            self.assertRaises((TypeError, ValueError), commit_of, inventory)

    def test_so_is_what_a_replacement_would_lack(self) -> None:
        for change in (
            lambda state: setattr(state, "best", nn.Linear(1, 1)),
            lambda state: setattr(state, "optimizers", [torch.optim.SGD(state.model.parameters(), lr=1)]),
            lambda state: setattr(state.model, "head", nn.Linear(1, 1)),
            lambda state: prune.random_unstructured(state.model, "weight", 1),
        ):
            self.assertRaisesRegex(TypeError, "a replacement would", taken, model_with(), model_with(), change)

    def test_so_is_a_modules_object_that_has_changed(self) -> None:
        for before, after in (0, 1), (torch.zeros(1), torch.ones(1)):
            own, other = model_with(count=Slotted(before)), model_with(count=Slotted(before))
            with self.assertRaisesRegex(TypeError, "`state.model.count`.*get_extra_state"):
                taken(own, other, lambda state: setattr(state.model.count, "held", after))

    def test_so_is_a_closure_whose_variable_has_changed(self) -> None:
        def counting() -> State:
            def count() -> None:
                nonlocal calls
                calls += 1

            calls = 0
            return model_with(count=count)

        self.assertRaisesRegex(TypeError, "count", taken, counting(), counting(), lambda state: state.model.count())

    def test_so_is_a_communication_hook_whose_state_has_changed(self) -> None:
        inventory = Inventory({"residuals": (kept := {})}, False)
        for state, change, is_refused in (
            (None, lambda _: None, False),
            (kept, lambda state: state.update(first=torch.ones(1)), False),
            ({}, lambda state: state.update(first=torch.ones(1)), True),
            (Slotted(torch.ones(1)), lambda state: state.held.add_(1), True),
            ((lambda errors: lambda: errors)([]), lambda enclosing: enclosing().append(1), True),
            (PowerSGDState(None), lambda state: setattr(state, "iter", 1), True),
        ):
            with mock.patch.object(wrapper := nn.parallel.DistributedDataParallel, "register_comm_hook"):
                with (lost := LostState([inventory])).watching():
                    wrapper.register_comm_hook(None, state, print)
            lost.check()
            change(state)
            with self.assertRaisesRegex(TypeError, "hook") if is_refused else contextlib.nullcontext():
                lost.check()

    def test_a_resource_beside_it_hides_no_change(self) -> None:
        own, other = (model_with(count=Slotted([sys.stdout])) for _ in range(2))
        taken(own, other)
        self.assertRaisesRegex(TypeError, "count", taken, own, other, lambda state: state.model.count.held.append(1))

    def test_an_optimizer_is_refused_without_its_scheduler(self) -> None:
        schedule = torch.optim.lr_scheduler.StepLR(optimizer := torch.optim.SGD(nn.Linear(1, 1).parameters(), 1), 1)
        self.assertRaisesRegex(TypeError, "scheduler is missing", survive, print, State(optimizer=optimizer))
        Inventory({"optimizer": optimizer}, False).pack(StorageWriter(), None, [Inventory({"made": schedule}, False)])

    def test_what_cannot_be_read_is_refused_before_training(self) -> None:
        self.assertRaisesRegex(TypeError, "lazy", survive, print, State(model=nn.LazyLinear(1)))
        self.assertRaisesRegex(TypeError, "on the CPU", survive, print, State(weight=torch.empty(1, device="meta")))
        self.assertRaisesRegex(TypeError, "generator", survive, print, model_with(rates=(rate for rate in (1, 2))))
        self.assertRaisesRegex(TypeError, "noise", survive, print, model_with(noise=iter(DataLoader([1]))))

    def test_a_first_state_with_a_model_that_this_rank_lacks_is_refused(self) -> None:
        with self.assertRaisesRegex(TypeError, "`state.best`.*before calling `survive`"):
            taken(State(best=None), State(best=nn.Linear(1, 1)), is_for_others=True)

    def test_a_job_that_may_shrink_cannot_restore_what_train_makes(self) -> None:
        commits = Commits(
            None, None, state := Inventory({}, False), Hooks(state), None, Resizing(None, None, True), None
        )
        self.assertRaisesRegex(RuntimeError, "cannot shrink", commits.restore, {"model": nn.Linear(1, 1)})

    def test_a_job_that_grows_must_name_each_ranks_own_attributes(self) -> None:
        self.assertRaisesRegex(TypeError, r"`per_rank=\[\]`", survive, print, State(), grow_to=2)
        for name in "cuont", "step":
            self.assertRaisesRegex(ValueError, name, survive, print, State(count=0), grow_to=2, per_rank=[name])


unittest.main()

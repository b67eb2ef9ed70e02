"""torchs_tests.py [NAME...]: runs the suite that torch ships for its back ends, on forked ranks.

The suite chooses its tests by the back end's name, so it is told "gloo", and Sennit's back end then takes the place of
gloo's class. A test that fails is run with gloo too, and counts only if it passes there.
"""

import collections
import importlib
import importlib.util
import multiprocessing
import os
import signal
import sys
import tempfile
import types
import unittest
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist
from torch.distributed import distributed_c10d

import sennit.torch  # noqa: F401

RANKS, SKIPPED = 3, 77
_OTHER_NAMES = ("sennit", "gloo"), ("custom", "sennit")

if importlib.util.find_spec("expecttest") is None:  # The suite only derives a class from it.
    sys.modules["expecttest"] = types.SimpleNamespace(TestCase=unittest.TestCase)
os.environ.update(BACKEND="gloo", WORLD_SIZE=str(RANKS), MASTER_ADDR="localhost", GLOO_SOCKET_IFNAME="lo")
suite = importlib.import_module("torch.testing._internal.distributed.distributed_test")


class Case(suite.TestDistBackend, suite.DistributedTest._DistTestBase):
    is_sennits = False

    def assertRaisesRegex(self, kind: Any, pattern: str, *call: Any) -> Any:
        """These tests expect the wording of gloo's errors."""
        if self.is_sennits and "monitoredBarrier" in pattern:
            pattern = "the timeout of .* has run out" if "timed out" in pattern else "rank 1 has not made this call"
        return super().assertRaisesRegex(kind, pattern, *call)

    def assertEqual(self, got: Any, expected: Any, *more: Any, **options: Any) -> None:
        """Two tests compare the back end's name, and torch's log calls every back end but its own "custom"."""
        if not (self.is_sennits and isinstance(got, str) and (got, expected) in _OTHER_NAMES):
            super().assertEqual(got, expected, *more, **options)


def replace_gloo() -> None:
    make_group = distributed_c10d._new_process_group_helper

    def make_sennits(size: int, rank: int, ranks: list[int], _: str, *more: Any, **options: Any) -> Any:
        return make_group(size, rank, ranks, dist.Backend("sennit"), *more, **options)

    distributed_c10d._new_process_group_helper = make_sennits


def run_rank(name: str, rank: int, backend: str) -> None:
    signal.alarm(100)
    if backend == "sennit":
        replace_gloo()
        Case.is_sennits = True
    case = Case(name)
    case.rank, case.file_name = rank, os.path.join(os.environ["TEMP_DIR"], "store")
    timeout = timedelta(seconds=suite.CUSTOM_PG_TIMEOUT.get(name, suite.default_pg_timeout))
    dist.init_process_group("gloo", case.init_method, timeout, RANKS, rank)
    assert dist.group.WORLD._get_backend(torch.device("cpu")).name() == backend
    case._barrier()
    sys.modules["torch.testing._internal.common_utils"].set_rng_seed(1234)
    try:
        getattr(Case, name)(case)
    except unittest.SkipTest:
        sys.exit(SKIPPED)
    case._barrier()
    dist.destroy_process_group()


def outcome_of(name: str, backend: str) -> str:
    if getattr(getattr(Case, name), "__unittest_skip__", False):
        return "skipped"
    with tempfile.TemporaryDirectory() as os.environ["TEMP_DIR"]:
        for folder in "barrier", "test_dir", "init_dir":
            os.mkdir(os.path.join(os.environ["TEMP_DIR"], folder))
        fork = multiprocessing.get_context("fork").Process
        ranks = [fork(target=run_rank, args=(name, rank, backend)) for rank in range(RANKS)]
        for rank in ranks:
            rank.start()
        for rank in ranks:
            rank.join()
    statuses = {rank.exitcode for rank in ranks}
    skips = {SKIPPED, *(reason.exit_code for reason in suite.TEST_SKIPS.values())}
    return "passed" if statuses == {0} else "skipped" if statuses <= skips else "FAILED"


names = sys.argv[1:] or unittest.defaultTestLoader.getTestCaseNames(Case)
outcomes: collections.Counter[str] = collections.Counter()
for name in names:
    outcome = outcome_of(name, "sennit")
    if outcome == "FAILED" and outcome_of(name, "gloo") != "passed":
        outcome = "not passed by gloo either"
    outcomes[outcome] += 1
    print(f"{name}: {outcome}", flush=True)
print(dict(outcomes))
sys.exit(outcomes["FAILED"] > 0 or outcomes["passed"] == 0)

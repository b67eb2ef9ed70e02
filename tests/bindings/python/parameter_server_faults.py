"""Kills and restarts the parameter server and its workers in turn, while they train. All must finish, and agree."""

import os
import pathlib
import subprocess
import sys
import tempfile
import time

import numpy as np

EXAMPLE = pathlib.Path(__file__).parents[3] / "examples/python/parameter_server.py"
WORKERS, STEPS = 3, 120
HOST = f"127.{1 + os.getpid() // 65536 % 60}.{os.getpid() // 256 % 256}.{os.getpid() % 256}"  # no other test's


def start(*arguments, **options):
    return subprocess.Popen([sys.executable, EXAMPLE, *map(str, arguments)], text=True, **options)


with tempfile.TemporaryDirectory() as folder:
    path, address = f"{folder}/model.npy", f"{HOST}:7000"
    commands = [("serve", address, path)] + [("work", address, each, "--steps", STEPS) for each in range(WORKERS)]
    processes = [start(*command) for command in commands]
    try:
        for updates, victim in [(20, 1), (60, 0), (110, 2), (160, 0), (165, 3), (220, 0)]:
            while not os.path.exists(path) or np.load(path)["steps"].sum() < updates:
                assert all(process.poll() in (None, 0) for process in processes)
                time.sleep(0.005)
            processes[victim].kill()
            processes[victim].wait()
            processes[victim] = start(*commands[victim])
        assert [process.wait() for process in processes[1:]] == [0] * WORKERS
    finally:
        for process in processes:
            process.kill()
    model = np.load(path)
    assert list(model["steps"][:WORKERS]) == [STEPS] * WORKERS
    assert np.abs(model["weights"] - np.sin(np.arange(1000))).max() < 1e-3

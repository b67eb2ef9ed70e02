"""The command line of `sennit chaos`, which starts this. docs/internals/chaos.md describes it."""

import importlib
import os
import signal
import sys


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the lab is taken down
    os.environ.update(PYTHONDONTWRITEBYTECODE="1", OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
    # Only now, since NumPy reads those variables as it is loaded.
    for word, module in ("trials", "suite"), ("idle", "idle"):
        if sys.argv[1:2] == [word]:
            return importlib.import_module(f"trials.{module}").main(sys.argv[2:])
    return importlib.import_module("trials.load").main(sys.argv[1:])


sys.exit(main())

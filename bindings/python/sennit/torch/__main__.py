"""`python -m sennit.torch` compiles the back end now, which the first job would do otherwise."""

import sys

import torch

from . import _extension

try:
    where = _extension.load().__file__ if _extension.HAS_BACKENDS else "it needs no compiled part"
except ImportError as error:
    sys.exit(f"sennit: the back end for PyTorch {torch.__version__} cannot be compiled: {error}")
print(f"The back end for PyTorch {torch.__version__} is ready: {where}")

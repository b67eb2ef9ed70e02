"""Compiles backend.cpp for the torch in use, once, and loads it.

`torch.utils.cpp_extension.load` would need ninja and setuptools, and a rank that is killed while it compiles leaves a
lock file on which all later jobs wait for ever. journal/pytorch-backend.md has the alternatives.
"""

from __future__ import annotations

import contextlib
import fcntl
import functools
import hashlib
import importlib.util
import os
import shlex
import shutil
import stat
import subprocess
import sys
import sysconfig
import tempfile
from collections.abc import Iterator
from pathlib import Path
from types import ModuleType

import torch

TORCH_RELEASE = tuple(map(int, torch.__version__.split(".")[:2]))
HAS_BACKENDS = TORCH_RELEASE >= (2, 0)

_SOURCE = Path(__file__).with_name("backend.cpp")
_TORCH = Path(torch.__file__).parent


@functools.cache
def load() -> ModuleType:
    """Raises `ImportError` with the cause if it cannot be compiled or loaded."""
    name = f"backend-{_fingerprint()}.so"
    try:
        library = next((each / name for each in _folders() if os.path.exists(each / name)), None) or _build(name)
    except OSError as error:
        raise ImportError(str(error)) from None
    specification = importlib.util.spec_from_file_location(f"{__package__}._backend", library)
    assert specification is not None and specification.loader is not None
    module = importlib.util.module_from_spec(specification)
    specification.loader.exec_module(module)
    return module


def _fingerprint() -> str:
    """It has no paths or times, so that an environment may be copied to machines without a compiler."""
    build = torch.__version__, torch.version.git_version, (_TORCH / "lib/libtorch_python.so").stat().st_size
    described = repr((build, _abi_flags(), sysconfig.get_config_var("SOABI")))
    return hashlib.sha256(described.encode() + _SOURCE.read_bytes()).hexdigest()[:16]


def _folders() -> Iterator[Path]:
    """Where the library may be kept, in order of preference."""
    yield _SOURCE.with_name("__pycache__")
    cache = Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"))
    for folder in cache / "sennit", Path(tempfile.gettempdir(), f"sennit-torch-{os.geteuid()}"):
        if folder.is_absolute() and _make_private(real := Path(os.path.realpath(folder.parent), folder.name)):
            yield real


def _make_private(folder: Path) -> bool:
    """Whoever can write there, or put another folder in its place, can run code in this process."""
    try:
        folder.mkdir(0o700, parents=True, exist_ok=True)
        own, *parents = (each.lstat() for each in (folder, *folder.parents))
    except OSError:
        return False
    trusted, shared = (0, os.geteuid(), parents[-1].st_uid), stat.S_IWGRP | stat.S_IWOTH
    are_safe = (
        each.st_uid in trusted and (each.st_mode & stat.S_ISVTX or not each.st_mode & shared) for each in parents
    )
    return own.st_uid == os.geteuid() and not own.st_mode & shared and all(are_safe)


def _build(name: str) -> Path:
    command = _command()
    for folder in _folders():
        with contextlib.suppress(OSError):
            folder.mkdir(exist_ok=True)
        if os.access(folder, os.W_OK):
            _compile_once(command, folder / name)
            return folder / name
    raise ImportError("there is no folder to keep it in: set XDG_CACHE_HOME to one of your own")


def _compile_once(command: list[str], library: Path) -> None:
    """One process compiles, and those that wait for it share its result, even a failure. The kernel frees the lock of
    one that is killed. Where the file system has no locks, each compiles for itself."""
    log = library.with_suffix(".log")
    with log.open("a") as lock:
        before = log.stat().st_mtime_ns
        with contextlib.suppress(OSError):
            fcntl.flock(lock, fcntl.LOCK_EX)
        has_just_failed = log.stat().st_mtime_ns != before
        if not library.exists() and not has_just_failed:
            print(f"sennit: compiling the back end for PyTorch {torch.__version__}, once", file=sys.stderr, flush=True)
            with tempfile.TemporaryDirectory(dir=library.parent) as scratch:
                output = Path(scratch, library.name)
                compiled = subprocess.run([*command, "-o", output], stdin=subprocess.DEVNULL, capture_output=True)
                if compiled.returncode == 0:
                    with output.open("rb") as written:
                        os.fsync(written)
                    output.replace(library)
                else:
                    log.write_bytes(os.fsencode(f"{shlex.join(command)}\n") + compiled.stderr)
    if not library.exists():
        raise ImportError(f"{command[0]} failed, as {log} shows: it needs Python's headers, and CXX names another")


def _command() -> list[str]:
    wanted = os.environ.get("CXX", "").strip()
    try:
        candidates = [[wanted], shlex.split(wanted)] if wanted else [["c++"], ["g++"], ["clang++"]]
    except ValueError as error:
        raise ImportError(f"CXX is {wanted!r}: {error}") from None
    compiler = next((words for words in candidates if shutil.which(words[0])), None)
    if compiler is None:
        raise ImportError(f"there is no compiler {wanted or 'c++'!r}: install g++, or name another in CXX")
    # conda keeps torch's libraries and headers in its prefix, and has pybind11 as a package of its own.
    roots = [_TORCH / "include", (_TORCH / "lib/libc10.so").resolve().parents[1] / "include"]
    headers = [*roots, *(root / "torch/csrc/api/include" for root in roots), Path(sysconfig.get_path("include"))]
    if (pybind11 := importlib.util.find_spec("pybind11")) is not None and pybind11.origin is not None:
        headers.append(Path(pybind11.origin).with_name("include"))
    standard = "-std=c++20" if TORCH_RELEASE >= (2, 10) else "-std=c++17"
    return [
        *compiler,
        *(standard, "-O1", "-DNDEBUG", "-w", "-shared", "-fPIC", "-fvisibility=hidden", *_abi_flags()),
        *(f"-I{folder}" for folder in headers),
        *(str(_SOURCE), f"-L{_TORCH / 'lib'}", "-lc10", "-ltorch_cpu", "-ltorch_python"),
    ]


def _abi_flags() -> list[str]:
    """pybind11 shares its classes only among modules that claim the same compiler."""
    flags = [f"-D_GLIBCXX_USE_CXX11_ABI={int(torch.compiled_with_cxx11_abi())}"]
    for name in "PYBIND11_COMPILER_TYPE", "PYBIND11_STDLIB", "PYBIND11_BUILD_ABI":
        if (value := getattr(torch._C, f"_{name}", None)) is not None:
            flags.append(f'-D{name}="{value}"')
    return flags

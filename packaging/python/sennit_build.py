"""The build backend (PEP 517) behind `pip install .` and `python3 -m build`. It runs CMake and packs the result.

The wheel holds the package, a copy of the library beside it, the `sennit` command and the libfabric provider. It uses
the system's OpenSSL, fmt and ISA-L, so it fits machines like the one that built it.
"""

import base64
import hashlib
import io
import os
import re
import subprocess
import sys
import sysconfig
import tarfile
import tempfile
import tomllib
import zipfile
from pathlib import Path

PROJECT = tomllib.loads(Path("pyproject.toml").read_text())["project"]
VERSION = re.search(r"project\(Sennit VERSION (\S+)", Path("CMakeLists.txt").read_text())[1]
NAME = f"{PROJECT['name']}-{VERSION}"


def metadata() -> bytes:
    fields = [
        ("Metadata-Version", "2.1"),
        ("Name", PROJECT["name"]),
        ("Version", VERSION),
        ("Summary", PROJECT["description"]),
        ("Author", PROJECT["authors"][0]["name"]),
        ("License", PROJECT["license"]["text"]),
        ("Requires-Python", PROJECT["requires-python"]),
        ("Description-Content-Type", "text/markdown"),
    ]
    fields += [("Requires-Dist", each) for each in PROJECT["dependencies"]]
    fields += [("Classifier", each) for each in PROJECT["classifiers"]]
    head = "".join(f"{name}: {value}\n" for name, value in fields)
    return f"{head}\n".encode() + Path(PROJECT["readme"]).read_bytes()


def compile_into(staging: Path, build: Path) -> None:
    def cmake(*arguments: str | Path) -> None:
        subprocess.run(["cmake", *arguments], check=True)

    cmake(
        "-S",
        ".",
        "-B",
        build,
        "-G",
        "Ninja",
        "-DSENNIT_TESTS=OFF",
        "-DSENNIT_FORTRAN=OFF",
        "-DSENNIT_PYTHON=ON",
        f"-DPython_EXECUTABLE={sys.executable}",
        "-DSENNIT_PYTHON_DIR=.",
        "-DCMAKE_INSTALL_LIBDIR=sennit/lib",
        "-DSENNIT_PLUGIN_DIR=lib/libfabric",
    )
    cmake("--build", build, "--target", "runtime")
    cmake("--install", build, "--component", "runtime", "--strip", "--prefix", staging)
    # pip puts these two under the environment's prefix, so that the command finds the provider as in any other.
    os.renames(staging / "bin", staging / f"{NAME}.data/scripts")
    if (staging / "lib").exists():
        os.renames(staging / "lib", staging / f"{NAME}.data/data/lib")
    # A wheel cannot hold links, so the library takes the name by which it is loaded.
    for link in [path for path in staging.rglob("*") if path.is_symlink()]:
        link.resolve().replace(link)


def record_line(name: Path, content: bytes) -> str:
    digest = base64.urlsafe_b64encode(hashlib.sha256(content).digest()).rstrip(b"=").decode()
    return f"{name},sha256={digest},{len(content)}\n"


def build_wheel(wheel_directory: str, config_settings: object = None, metadata_directory: object = None) -> str:
    python = f"cp{sys.version_info.major}{sys.version_info.minor}"
    tag = f"{python}-{python}{sys.abiflags}-{re.sub('[-.]', '_', sysconfig.get_platform())}"
    wheel_name = f"{NAME}-{tag}.whl"
    with tempfile.TemporaryDirectory() as scratch:
        staging = Path(scratch, "wheel")
        compile_into(staging, Path(scratch, "build"))
        info = staging / f"{NAME}.dist-info"
        info.mkdir()
        (info / "METADATA").write_bytes(metadata())
        (info / "LICENSE").write_bytes(Path("LICENSE").read_bytes())
        (info / "WHEEL").write_text(
            f"Wheel-Version: 1.0\nGenerator: sennit_build\nRoot-Is-Purelib: false\nTag: {tag}\n"
        )
        files = {path.relative_to(staging): path for path in sorted(staging.rglob("*")) if path.is_file()}
        record = "".join(record_line(name, path.read_bytes()) for name, path in files.items())
        with zipfile.ZipFile(Path(wheel_directory, wheel_name), "w", zipfile.ZIP_DEFLATED) as wheel:
            for name, path in files.items():
                wheel.write(path, name)
            wheel.writestr(f"{info.name}/RECORD", f"{record}{info.name}/RECORD,,\n")
    return wheel_name


def prepare_metadata_for_build_wheel(metadata_directory: str, config_settings: object = None) -> str:
    info = Path(metadata_directory, f"{NAME}.dist-info")
    info.mkdir()
    (info / "METADATA").write_bytes(metadata())
    return info.name


def build_sdist(sdist_directory: str, config_settings: object = None) -> str:
    """Packs the files that git tracks."""
    tracked = subprocess.run(["git", "ls-files", "-z"], check=True, stdout=subprocess.PIPE).stdout
    with tarfile.open(Path(sdist_directory, f"{NAME}.tar.gz"), "w:gz") as archive:
        for name in os.fsdecode(tracked).split("\0")[:-1]:
            archive.add(name, f"{NAME}/{name}")
        info = tarfile.TarInfo(f"{NAME}/PKG-INFO")
        info.size = len(metadata())
        archive.addfile(info, io.BytesIO(metadata()))
    return f"{NAME}.tar.gz"

# SPDX-License-Identifier: Apache-2.0
from pathlib import Path

from spack.package import *


class Sennit(CMakePackage):
    """Reliable tagged messages, remote memory and atomics for clusters, over lossy datagrams and shared memory."""

    # The checkout that holds this recipe.
    git = Path(__file__).resolve().parents[4].as_uri()
    homepage = f"{git}/README.md"

    license("Apache-2.0")

    version("main", branch="main")

    variant("libfabric", default=True, description="Build the libfabric provider")
    variant("python", default=False, description="Build the Python package")

    generator("ninja")
    requires("platform=linux")
    conflicts("%gcc@:11", msg="Sennit needs the C++20 of GCC 12")

    depends_on("c", type="build")
    depends_on("cxx", type="build")
    depends_on("cmake@3.25:", type="build")
    depends_on("pkgconfig", type="build")
    depends_on("cli11@2.1:", type="build")
    depends_on("nlohmann-json@3.11:", type="build")
    depends_on("libevent@2.1:")
    depends_on("pmix@4:")
    depends_on("fmt@9:")
    depends_on("isa-l")
    depends_on("openssl@3:")
    depends_on("libfabric@1.17:", when="+libfabric")

    with when("+python"):
        extends("python@3.11:")
        depends_on("py-pybind11@2.10:", type="build")
        depends_on("py-numpy", type="run")

    def cmake_args(self):
        arguments = [
            self.define("SENNIT_TESTS", self.run_tests),
            self.define("CMAKE_INSTALL_LIBDIR", "lib"),
            self.define_from_variant("SENNIT_PLUGIN", "libfabric"),
            self.define_from_variant("SENNIT_PYTHON", "python"),
        ]
        if self.spec.satisfies("+python"):
            arguments.append(self.define("SENNIT_PYTHON_DIR", self.spec["python"].package.platlib))
        return arguments

    def setup_run_environment(self, env):
        if self.spec.satisfies("+libfabric"):
            env.prepend_path("FI_PROVIDER_PATH", self.prefix.lib.libfabric)

# rattler-build build --recipe packaging/conda --channel conda-forge
package:
  name: sennit
  version: 0.5.0

source:
  path: ../..

build:
  skip: not linux
  script:
    # fmt's library would tie the package to one minor version, and PyTorch's package is tied to another.
    - export CXXFLAGS="$CXXFLAGS -DFMT_HEADER_ONLY" LDFLAGS="$LDFLAGS -Wl,--as-needed"
    - >-
      cmake -S . -B conda-build -G Ninja $CMAKE_ARGS -DCMAKE_INSTALL_PREFIX="$PREFIX" -DCMAKE_INSTALL_LIBDIR=lib
      -DSENNIT_FORTRAN=OFF -DSENNIT_PLUGIN=ON -DSENNIT_PYTHON=ON -DPython_EXECUTABLE="$PYTHON"
      -DSENNIT_PYTHON_DIR="$(realpath --relative-to "$PREFIX" "$SP_DIR")"
    - cmake --build conda-build --parallel "$CPU_COUNT"
    - cmake --install conda-build --strip

requirements:
  build:
    - ${{ compiler("c") }}
    - ${{ compiler("cxx") }}
    - ${{ stdlib("c") }}
    - cmake >=3.25
    - make
    - ninja
    - pkg-config
  host:
    - cli11
    - fmt
    - isa-l
    - nlohmann_json
    - libevent
    - openssl
    - pybind11
    - python
    # A provider loads into every later libfabric. This build has the headers too.
    - libfabric ==1.22.0 *_0
    # Only for the header of its PMIx, which needs zlib's. The launcher's own libpmix is loaded at run time.
    - openmpi 5.0.5.*
    - zlib
  ignore_run_exports:
    from_package: [fmt, libfabric, openmpi, zlib]
  run:
    - libfabric >=1.22
    - numpy
    - python

tests:
  # With nothing but the package's own dependencies.
  - script:
      - sennit --version
      - python -c "import ctypes, sennit; ctypes.CDLL('$PREFIX/lib/libfabric/libsennit-fi.so')"
  - requirements:
      run: [mpi4py, openmpi, "pytorch-cpu >=2.13", cxx-compiler]
    files:
      source: [examples/python/blocking.py, tests/bindings/torch/starting.py]
    script:
      env:
        SENNIT_KEY: a-key-for-this-test
        OMPI_ALLOW_RUN_AS_ROOT: "1"
        OMPI_ALLOW_RUN_AS_ROOT_CONFIRM: "1"
      content:
        - sennit --version | grep -F "$PKG_VERSION"
        - sennit run -n 2 -- python examples/python/blocking.py
        - unset FI_PROVIDER # conda's libfabric sets it to tcp during a build.
        - sennit mpirun --oversubscribe -np 2 python -m mpi4py.bench ringtest
        - python -m sennit.torch
        - sennit run -n 2 -- python tests/bindings/torch/starting.py 1

about:
  summary: Reliable messages, remote memory and atomics for clusters
  license: Apache-2.0
  license_file: LICENSE

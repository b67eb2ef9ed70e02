# The stages of .ci/run. `compute_STAGE` compiles or fuzzes, and `try_STAGE` runs tests that may assert deadlines.

export JOBS=${JOBS:-$(nproc)}
environments=${CONDA_ENVIRONMENTS:-$PWD/build-conda}
export OPEN_MPI_5=$environments/openmpi MPICH=$environments/mpich TORCH_PYTHON=$environments/torch/bin/python

# Sanitizers multiply time, shadow every byte and wake threads of their own, so some tests are left to ./test. So is
# one that loads the library into a program that was not built to carry a sanitizer.
too_heavy='NeverWakes|FourGiB|^sim/mutation/|^sim/Encrypted\..*/([^al]|lo)'
foreign_hosts='^bench/Compare.EveryBackEnd'
# Open MPI and PMIx leak, in plug-ins that are gone before a suppression could name them.
leaky_hosts='^job/bootstrap/(Launchers\.(Mpirun|AProgramMayUseMpi|Slurm)|Forking\..*Mpirun)'
# Where threads meet: the fabric's own, the emulated adapter's, and the application's.
threaded='^(fabric|lanes|providers/direct)/|^conformance/.*/(udp|shm|direct|(udp|direct|udp_loss_1)_encrypted)$'
# This needs under a microsecond between two calls, and the thread sanitizer takes longer on some processors.
tight_loop='ACallerThatLoopsOverWaitsOfNoLength'

# conda NAME PACKAGE...: makes that environment from conda-forge, unless it is there.
conda() {
  [[ ! -s $environments/$1/conda-meta/history ]] || return 0
  command -v micromamba >/dev/null || { echo "$0: install micromamba, which fetches ${*:2}" >&2; return 1; }
  # Two stages may want one at the same time, and all share one cache of packages.
  flock .ci/run micromamba create --quiet --yes --prefix "$environments/$1" --channel conda-forge "${@:2}" >/dev/null
}

# configure NAME SANITIZERS [OPTION...]. clang 19 finds something deprecated inside the stable_sort of libstdc++ 12.
configure() {
  cmake -S . -B "build-$1" -G Ninja -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 \
    -DCMAKE_COMPILE_WARNING_AS_ERROR=ON -DCMAKE_CXX_FLAGS=-Wno-deprecated-declarations \
    -DSENNIT_TESTS=ON -DSENNIT_SANITIZE="$2" "${@:3}" >/dev/null
}

run_tests() { tests/support/run-ctest "$@" --no-tests=error; }

ruff() {
  conda lint ruff=0.16
  "$environments/lint/bin/ruff" "$@"
}

compute_format() {
  local status=0
  git ls-files -z '*.cpp' '*.hpp' '*.c' '*.h' | xargs -0 -P "$JOBS" -n 50 clang-format-19 --dry-run --Werror || status=1
  ruff format --check
  return $status
}

# Each file is seen alone, so one that relies on its neighbours in a unit fails here.
compute_lint() {
  local status=0
  ruff check || status=1
  /usr/bin/python3 -m mypy || status=1
  /usr/bin/python3 -m mypy tests/affected || status=1
  configure lint "" -DCMAKE_UNITY_BUILD=OFF
  run-clang-tidy-19 -p build-lint -j "$JOBS" -quiet "^$PWD/(?!build|.*f90$)" >build-lint/findings 2>&1 ||
    { grep -A3 -E ': (error|warning):' build-lint/findings; status=1; }
  return $status
}

compute_test() {
  local with_mpi=(libfabric=2.6 mpi4py python=3.11 numpy)
  conda openmpi openmpi=5.0 "${with_mpi[@]}"
  conda mpich mpich=5.0 "${with_mpi[@]}"
  conda sodium libsodium=1.0
  conda torch pytorch-cpu=2.13 python=3.11 numpy
  ./test --show-only | grep -v "^ *Test *#"
  # Otherwise the first job would compile the adapter for this PyTorch, within its own time limits.
  PYTHONPATH=build/python "$TORCH_PYTHON" -m sennit.torch
}
try_test() { LIBSODIUM=$environments/sodium/lib/libsodium.so ./test --no-tests=error; }

compute_open() { compute_test; }
try_open() { run_tests build -L open; }

compute_address() {
  configure address address,undefined
  cmake --build build-address --parallel "$JOBS" -- -k 0
}
try_address() {
  local status=0
  run_tests build-address -E "$too_heavy|$foreign_hosts|$leaky_hosts" || status=1
  cp build-address/Testing/Temporary/LastTest.log build-address/most-tests.log
  ASAN_OPTIONS=detect_leaks=0 run_tests build-address -R "$leaky_hosts"
  return $status
}

compute_thread() {
  configure thread thread
  cmake --build build-thread --parallel "$JOBS" --target test_fabric test_lanes test_providers_direct test_conformance
}
try_thread() { TSAN_OPTIONS=halt_on_error=1 run_tests build-thread -R "$threaded" -E "$too_heavy|$tight_loop"; }

compute_fuzz() { tests/fuzz/run 30; }

compute_wheel() { CMAKE_BUILD_PARALLEL_LEVEL=$JOBS tests/packaging/wheel; }

compute_arm64() { tests/packaging/arm64 --show-only >/dev/null; }
try_arm64() { tests/packaging/arm64; }

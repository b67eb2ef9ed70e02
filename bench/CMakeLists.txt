add_subdirectory(limits)
add_subdirectory(micro)
add_subdirectory(attacker)

add_executable(delay-line delay_line.cpp)
target_link_libraries(delay-line PRIVATE Threads::Threads)

add_library(stock_buffers MODULE stock_buffers.cpp)

add_executable(pingpong python/pingpong.cpp)
target_link_libraries(pingpong PRIVATE Sennit::sennit)

add_executable(faces faces.cpp)
target_link_libraries(faces PRIVATE fmt::fmt CLI11::CLI11 Sennit::sennit)

add_executable(computing-target computing_target.cpp)
target_link_libraries(computing-target PRIVATE fmt::fmt CLI11::CLI11 Sennit::sennit)

add_executable(dense-machine dense_machine.cpp)
target_link_libraries(dense-machine PRIVATE fmt::fmt CLI11::CLI11 Sennit::sennit)

add_executable(finding-cost finding_cost.cpp)
target_link_libraries(finding-cost PRIVATE fmt::fmt CLI11::CLI11 Sennit::sennit)

add_executable(hub-cost hub_cost.cpp)
target_link_libraries(hub-cost PRIVATE fmt::fmt CLI11::CLI11 Sennit::sennit)

add_executable(fan-in-cost fan_in_cost.cpp)
target_link_libraries(fan-in-cost PRIVATE fmt::fmt CLI11::CLI11 Sennit::sennit)

# The night over the baselines, for bench/run compare. Each is built only where its library is installed.
pkg_check_modules(openmpi QUIET IMPORTED_TARGET ompi-c)
function(mpi_program name sources)
  add_executable(${name} ${sources})
  target_compile_definitions(${name} PRIVATE OMPI_SKIP_MPICXX)
  target_link_libraries(${name} PRIVATE ${ARGN} PkgConfig::openmpi)
endfunction()

# Open MPI 5 runs what was built for Open MPI 4. MPICH needs programs of its own, whose names end in "-mpich".
find_library(SENNIT_MPICH_LIBRARY mpich PATHS $ENV{MPICH}/lib NO_DEFAULT_PATH)
function(any_mpi_program name sources)
  mpi_program(${name} "${sources}" ${ARGN})
  if(SENNIT_MPICH_LIBRARY)
    cmake_path(GET SENNIT_MPICH_LIBRARY PARENT_PATH folder)
    add_executable(${name}-mpich ${sources})
    target_compile_definitions(${name}-mpich PRIVATE MPICH_SKIP_MPICXX)
    target_compile_options(${name}-mpich PRIVATE -idirafter${folder}/../include)
    target_link_libraries(${name}-mpich PRIVATE ${ARGN} ${SENNIT_MPICH_LIBRARY} -Wl,--allow-shlib-undefined)
  endif()
endfunction()

add_library(bench_figures STATIC baselines/bulk_figures.cpp baselines/pair_figures.cpp)
target_link_libraries(bench_figures PUBLIC sennit_night)
add_executable(bulk-sennit baselines/bulk_sennit.cpp ../tools/sennit/night/sennit_library.cpp
                           ../tools/sennit/night/failure_broadcast.cpp)
target_link_libraries(bulk-sennit PRIVATE bench_figures Sennit::sennit)

if(openmpi_FOUND)
  any_mpi_program(night-mpi baselines/night_mpi.cpp bench_figures)
  any_mpi_program(mpi-solver mpi_programs/solver.cpp fmt::fmt CLI11::CLI11)
  any_mpi_program(mpi-stencil mpi_programs/stencil.cpp fmt::fmt CLI11::CLI11)
  any_mpi_program(mpi-exchanges mpi_programs/exchanges.cpp fmt::fmt CLI11::CLI11)
  set_source_files_properties(mpi_programs/stencil.cpp mpi_programs/exchanges.cpp PROPERTIES COMPILE_OPTIONS -O3)
  any_mpi_program(mpi-accumulate mpi_programs/accumulate.cpp fmt::fmt CLI11::CLI11)
  any_mpi_program(mpi-collectives mpi_programs/collectives.cpp fmt::fmt CLI11::CLI11)
endif()

if(libfabric_FOUND)
  add_library(bench_libfabric STATIC baselines/fabric_endpoint.cpp)
  target_include_directories(bench_libfabric PUBLIC baselines)
  target_link_libraries(bench_libfabric PUBLIC PkgConfig::libfabric)
  add_executable(night-libfabric baselines/night_libfabric.cpp baselines/fabric_library.cpp)
  target_link_libraries(night-libfabric PRIVATE bench_figures sennit_internal bench_libfabric)
  add_executable(plugin-gather plugin/gather.cpp baselines/fabric_library.cpp)
  target_link_libraries(plugin-gather PRIVATE sennit_night sennit_internal bench_libfabric)
  add_executable(plugin-latency plugin/latency.cpp)
  target_link_libraries(plugin-latency PRIVATE sennit_internal bench_libfabric)
endif()

# A baseline and Sennit in one loop: for bench/run collectives, instructions, one-host and one-host-sweep.
if(openmpi_FOUND)
  mpi_program(collectives-race baselines/collectives_race.cpp fmt::fmt CLI11::CLI11 Sennit::sennit)
  mpi_program(pair-sweep baselines/pair_sweep.cpp Sennit::sennit)
  mpi_program(pair-steps baselines/pair_steps.cpp Sennit::sennit)
  set_target_properties(pair-steps PROPERTIES ENABLE_EXPORTS ON)  # Its clock is for the plug-in too.
  if(libfabric_FOUND)
    mpi_program(pair-baselines baselines/pair_baselines.cpp bench_libfabric)
  endif()
endif()

add_subdirectory(limits)
add_subdirectory(micro)
add_subdirectory(attacker)

add_executable(delay-line delay_line.cpp)
target_link_libraries(delay-line PRIVATE Threads::Threads)

add_executable(pingpong python/pingpong.cpp)
target_link_libraries(pingpong PRIVATE Sennit::sennit)

# The night over the baselines, for bench/compare. Each is built only where its library is installed.
pkg_check_modules(openmpi QUIET IMPORTED_TARGET ompi-c)
if(openmpi_FOUND)
  add_executable(night-mpi baselines/night_mpi.cpp baselines/pair_figures.cpp)
  target_compile_definitions(night-mpi PRIVATE OMPI_SKIP_MPICXX)
  target_link_libraries(night-mpi PRIVATE sennit_night PkgConfig::openmpi)

  # For bench/mpi.
  foreach(program solver collectives)
    add_executable(mpi-${program} mpi_programs/${program}.cpp)
    target_compile_definitions(mpi-${program} PRIVATE OMPI_SKIP_MPICXX)
    target_link_libraries(mpi-${program} PRIVATE fmt::fmt CLI11::CLI11 PkgConfig::openmpi)
  endforeach()
endif()

if(libfabric_FOUND)
  add_library(bench_libfabric STATIC baselines/fabric_endpoint.cpp)
  target_include_directories(bench_libfabric PUBLIC baselines)
  target_link_libraries(bench_libfabric PUBLIC PkgConfig::libfabric)
  add_executable(night-libfabric baselines/night_libfabric.cpp baselines/fabric_library.cpp baselines/pair_figures.cpp)
  target_link_libraries(night-libfabric PRIVATE sennit_night sennit_internal bench_libfabric)
  add_executable(chaos-libfabric baselines/chaos_libfabric.cpp)
  target_link_libraries(chaos-libfabric PRIVATE sennit_chaos sennit_internal bench_libfabric)
  add_executable(plugin-gather plugin/gather.cpp baselines/fabric_library.cpp)
  target_link_libraries(plugin-gather PRIVATE sennit_night sennit_internal bench_libfabric)
  add_executable(plugin-latency plugin/latency.cpp)
  target_link_libraries(plugin-latency PRIVATE sennit_internal bench_libfabric)
endif()

# For bench/one-host.
if(openmpi_FOUND AND libfabric_FOUND)
  add_executable(pair-baselines baselines/pair_baselines.cpp)
  target_compile_definitions(pair-baselines PRIVATE OMPI_SKIP_MPICXX)
  target_link_libraries(pair-baselines PRIVATE PkgConfig::openmpi bench_libfabric)
endif()

# For bench/one-host-sweep.
if(openmpi_FOUND)
  add_executable(pair-sweep baselines/pair_sweep.cpp)
  target_compile_definitions(pair-sweep PRIVATE OMPI_SKIP_MPICXX)
  target_link_libraries(pair-sweep PRIVATE PkgConfig::openmpi Sennit::sennit)
endif()

# For bench/instructions.
if(openmpi_FOUND)
  add_executable(pair-steps baselines/pair_steps.cpp)
  target_compile_definitions(pair-steps PRIVATE OMPI_SKIP_MPICXX)
  target_link_libraries(pair-steps PRIVATE PkgConfig::openmpi Sennit::sennit)
  set_target_properties(pair-steps PROPERTIES ENABLE_EXPORTS ON)  # Its clock is for the plug-in too.
endif()

# For bench/collectives.
if(openmpi_FOUND)
  add_executable(collectives-race baselines/collectives_race.cpp)
  target_compile_definitions(collectives-race PRIVATE OMPI_SKIP_MPICXX)
  target_link_libraries(collectives-race PRIVATE fmt::fmt CLI11::CLI11 PkgConfig::openmpi Sennit::sennit)
endif()

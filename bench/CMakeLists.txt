add_subdirectory(limits)
add_subdirectory(micro)
add_subdirectory(stranger)

add_executable(delay-line delay_line.cpp)
target_link_libraries(delay-line PRIVATE Threads::Threads)

add_executable(pingpong python/pingpong.cpp)
target_link_libraries(pingpong PRIVATE Sennit::sennit)

# The night over the rivals, for bench/compare. Each is built only where its library is installed.
pkg_check_modules(openmpi QUIET IMPORTED_TARGET ompi-c)
if(openmpi_FOUND)
  add_executable(night-mpi rivals/night_mpi.cpp rivals/pair_figures.cpp)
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
  add_library(bench_libfabric STATIC rivals/fabric_endpoint.cpp)
  target_include_directories(bench_libfabric PUBLIC rivals)
  target_link_libraries(bench_libfabric PUBLIC PkgConfig::libfabric)
  add_executable(night-libfabric rivals/night_libfabric.cpp rivals/fabric_library.cpp rivals/pair_figures.cpp)
  target_link_libraries(night-libfabric PRIVATE sennit_night sennit_internal bench_libfabric)
  add_executable(chaos-libfabric rivals/chaos_libfabric.cpp)
  target_link_libraries(chaos-libfabric PRIVATE sennit_chaos sennit_internal bench_libfabric)
  add_executable(plugin-gather plugin/gather.cpp rivals/fabric_library.cpp)
  target_link_libraries(plugin-gather PRIVATE sennit_night sennit_internal bench_libfabric)
  add_executable(plugin-latency plugin/latency.cpp)
  target_link_libraries(plugin-latency PRIVATE sennit_internal bench_libfabric)
endif()

# For bench/one-host.
if(openmpi_FOUND AND libfabric_FOUND)
  add_executable(pair-rivals rivals/pair_rivals.cpp)
  target_compile_definitions(pair-rivals PRIVATE OMPI_SKIP_MPICXX)
  target_link_libraries(pair-rivals PRIVATE PkgConfig::openmpi bench_libfabric)
endif()

# For bench/one-host-sweep.
if(openmpi_FOUND)
  add_executable(pair-sweep rivals/pair_sweep.cpp)
  target_compile_definitions(pair-sweep PRIVATE OMPI_SKIP_MPICXX)
  target_link_libraries(pair-sweep PRIVATE PkgConfig::openmpi Sennit::sennit)
endif()

# For bench/collectives.
if(openmpi_FOUND)
  add_executable(collectives-race rivals/collectives_race.cpp)
  target_compile_definitions(collectives-race PRIVATE OMPI_SKIP_MPICXX)
  target_link_libraries(collectives-race PRIVATE fmt::fmt CLI11::CLI11 PkgConfig::openmpi Sennit::sennit)
endif()

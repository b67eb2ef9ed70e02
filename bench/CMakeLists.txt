add_subdirectory(limits)

# The night over the rivals, for bench/compare. Each is built only where its library is installed.
pkg_check_modules(openmpi QUIET IMPORTED_TARGET ompi-c)
if(openmpi_FOUND)
  add_executable(night-mpi rivals/night_mpi.cpp)
  target_compile_definitions(night-mpi PRIVATE OMPI_SKIP_MPICXX)
  target_link_libraries(night-mpi PRIVATE sennit_night PkgConfig::openmpi)
endif()

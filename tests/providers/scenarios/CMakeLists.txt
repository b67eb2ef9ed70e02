if(TARGET PkgConfig::openmpi)
  sennit_scenario_program(mpi_load mpi_load.cpp LINK PkgConfig::openmpi)
endif()

# The shared executable reaches Sennit only through the plug-in, as an application of libfabric does.
target_link_libraries(${folder_target}_programs PRIVATE PkgConfig::libfabric)
target_link_options(${folder_target}_programs PRIVATE -Wl,--as-needed)
# The order decides which library is finalized first.
sennit_scenario_program(sennit_first beside_library.cpp LINK Sennit::sennit PkgConfig::libfabric)
sennit_scenario_program(libfabric_first beside_library.cpp LINK ${libfabric_LINK_LIBRARIES} Sennit::sennit)
if(TARGET PkgConfig::openmpi)
  sennit_scenario_program(farm farm.c LINK PkgConfig::openmpi)
endif()

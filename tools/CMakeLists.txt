sennit_sources(sources sennit)
add_executable(sennit_tool ${sources})
set_target_properties(sennit_tool PROPERTIES OUTPUT_NAME sennit SENNIT_WHOLE_PROGRAM ON)
target_include_directories(sennit_tool PRIVATE sennit)
target_compile_definitions(sennit_tool PRIVATE SENNIT_VERSION="${PROJECT_VERSION}")
file(RELATIVE_PATH to_plugin ${CMAKE_INSTALL_FULL_BINDIR} ${CMAKE_INSTALL_FULL_LIBDIR}/libfabric)
set_source_files_properties(sennit/mpirun.cpp PROPERTIES COMPILE_DEFINITIONS SENNIT_PLUGIN_FROM_PROGRAMS="${to_plugin}")
target_link_libraries(sennit_tool PRIVATE sennit_internal sennit_sim sennit_night sennit_chaos
                                          CLI11::CLI11 nlohmann_json::nlohmann_json)

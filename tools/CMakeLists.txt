add_subdirectory(night)

# The subcommands that users get. Each registers itself, so a program has those whose objects it links.
sennit_sources(sources sennit)
add_library(sennit_commands OBJECT ${sources})
target_include_directories(sennit_commands PUBLIC sennit)
target_compile_definitions(sennit_commands PRIVATE SENNIT_VERSION="${PROJECT_VERSION}")
cmake_path(ABSOLUTE_PATH SENNIT_PLUGIN_DIR BASE_DIRECTORY ${CMAKE_INSTALL_PREFIX} OUTPUT_VARIABLE plugin_dir)
file(RELATIVE_PATH to_plugin ${CMAKE_INSTALL_FULL_BINDIR} ${plugin_dir})
set_source_files_properties(sennit/mpirun/mpirun.cpp PROPERTIES COMPILE_DEFINITIONS SENNIT_PLUGIN_FROM_PROGRAMS="${to_plugin}")
target_link_libraries(sennit_commands PUBLIC sennit_internal sennit_night CLI11::CLI11 nlohmann_json::nlohmann_json
                                             PkgConfig::libevent)

add_executable(sennit_tool)
target_link_libraries(sennit_tool PRIVATE sennit_commands)
set_target_properties(sennit_tool PROPERTIES OUTPUT_NAME sennit SENNIT_WHOLE_PROGRAM ON)
if(SENNIT_TESTS)
  # A developer's build has another `sennit` in bin/, with `sim` and `chaos`. This one is still the one to be installed.
  set_target_properties(sennit_tool PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/installable)
endif()

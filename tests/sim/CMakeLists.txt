sennit_sources(sources faults scenarios storage survival world)
add_library(sennit_sim STATIC ${sources})
target_include_directories(sennit_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(sennit_sim PUBLIC sennit_internal sennit_night)
if(SENNIT_SANITIZE)
  set_source_files_properties(faults/seed_sweep.cpp PROPERTIES COMPILE_DEFINITIONS SENNIT_SANITIZED)
endif()

add_subdirectory(mutation)

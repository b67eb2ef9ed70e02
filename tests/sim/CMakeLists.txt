sennit_sources(sources faults scenarios storage survival world)
add_library(sennit_sim STATIC ${sources})
target_include_directories(sennit_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(sennit_sim PUBLIC sennit_internal sennit_night)

add_subdirectory(mutation)

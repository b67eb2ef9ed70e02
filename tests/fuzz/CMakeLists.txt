# Built by tests/fuzz/run, with clang and the sanitizers. Each .cpp file in this folder is a target.
sennit_sources(sources harness)
add_library(fuzz_harness STATIC ${sources})
target_include_directories(fuzz_harness PUBLIC ${CMAKE_CURRENT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fuzz_harness PUBLIC sennit_internal)

file(GLOB targets CONFIGURE_DEPENDS *.cpp)
foreach(source ${targets})
  cmake_path(GET source STEM name)
  add_executable(fuzz-${name} ${source})
  target_link_libraries(fuzz-${name} PRIVATE fuzz_harness)
  target_link_options(fuzz-${name} PRIVATE -fsanitize=fuzzer)
endforeach()
target_sources(fuzz-collectives PRIVATE ../sim/scenarios/checked_collective.cpp)

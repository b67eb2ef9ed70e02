# Builds every folder tests/**/scenarios. See docs/internals/scenarios.md.
cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH tests)
file(GLOB_RECURSE tables CONFIGURE_DEPENDS ${tests}/*_test.cpp)
list(FILTER tables INCLUDE REGEX "/scenarios/[^/]*$")
if(NOT TARGET sennit-fi)
  list(FILTER tables EXCLUDE REGEX /bindings/libfabric/)
endif()
set(CMAKE_BUILD_RPATH_USE_ORIGIN OFF) # A program that is copied, or is set-user-ID, must still find the library.

add_executable(scenarios runner.cpp ${tables})
target_link_libraries(scenarios PRIVATE test_support fmt::fmt)
target_compile_options(scenarios PRIVATE -O0)
# Every table has the same name, and includes next to nothing.
set_target_properties(scenarios PROPERTIES UNITY_BUILD OFF RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

# The cores are counted when ctest runs.
file(CONFIGURE OUTPUT discover.cmake CONTENT [[
if(EXISTS "@PROJECT_BINARY_DIR@/tests/scenarios")
  execute_process(COMMAND "@PROJECT_BINARY_DIR@/tests/scenarios" --ctest "@CMAKE_CURRENT_BINARY_DIR@"
                  COMMAND_ERROR_IS_FATAL ANY)
  include("@CMAKE_CURRENT_BINARY_DIR@/tests.cmake")
  set(CTEST_RESOURCE_SPEC_FILE "@CMAKE_CURRENT_BINARY_DIR@/slices.json")
else()
  add_test(scenarios_NOT_BUILT scenarios_NOT_BUILT)
endif()
]] @ONLY)
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_BINARY_DIR}/discover.cmake)

add_library(scenario_main OBJECT program.cpp)
target_include_directories(scenario_main PUBLIC ${tests})

# sennit_scenario_program(NAME SOURCE... [SHARED] [LINK LIBRARY...]), in a folder's own CMakeLists.txt, builds a
# program that cannot share an executable. With SHARED it builds libNAME.so.
function(sennit_scenario_program name)
  cmake_parse_arguments(PARSE_ARGV 1 "" SHARED "" LINK)
  set(target ${folder_target}_${name})
  if(_SHARED)
    add_library(${target} SHARED ${_UNPARSED_ARGUMENTS})
  else()
    add_executable(${target} ${_UNPARSED_ARGUMENTS})
  endif()
  target_include_directories(${target} PRIVATE ${tests})
  target_compile_options(${target} PRIVATE -O1 -UNDEBUG)
  target_link_libraries(${target} PRIVATE ${_LINK} Threads::Threads)
  set_target_properties(
    ${target} PROPERTIES OUTPUT_NAME ${name} RUNTIME_OUTPUT_DIRECTORY ${programs} LIBRARY_OUTPUT_DIRECTORY ${programs}
                         C_VISIBILITY_PRESET default CXX_VISIBILITY_PRESET default)
  add_dependencies(${folder_target} ${target})
endfunction()

list(TRANSFORM tables REPLACE "/[^/]*$" "" OUTPUT_VARIABLE folders)
list(REMOVE_DUPLICATES folders)
foreach(folder ${folders})
  cmake_path(RELATIVE_PATH folder BASE_DIRECTORY ${tests} OUTPUT_VARIABLE relative)
  set(programs ${PROJECT_BINARY_DIR}/tests/${relative})
  string(REPLACE / _ folder_target ${relative})
  add_custom_target(${folder_target})
  add_dependencies(${folder_target} scenarios)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*_programs.cpp)
  if(sources)
    sennit_scenario_program(programs ${sources} LINK scenario_main Sennit::sennit)
    add_custom_target(${folder_target}_links ALL COMMAND ${folder_target}_programs --link)
    add_dependencies(${folder_target} ${folder_target}_links)
  endif()
  if(EXISTS ${folder}/CMakeLists.txt)
    add_subdirectory(${folder} ${programs})
  endif()
endforeach()

# Every .cpp file under the given folders.
function(sennit_sources result)
  list(TRANSFORM ARGN APPEND /*.cpp OUTPUT_VARIABLE patterns)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${patterns})
  set(${result} ${sources} PARENT_SCOPE)
endfunction()

# One GoogleTest program, test_NAME, from the folder tests/NAME. Further arguments are libraries to link. If the
# shared library `sennit` is among them, the tests see what a user sees and nothing of src/.
function(sennit_test_folder name)
  if(NOT sennit IN_LIST ARGN)
    list(PREPEND ARGN sennit_internal)
  endif()
  sennit_sources(sources ${name})
  list(FILTER sources EXCLUDE REGEX "/scenarios/[^/]*$") # tests/scenario builds these.
  string(REGEX REPLACE /tests$ "" name ${name})
  string(REPLACE / _ target test_${name})
  add_executable(${target} ${sources})
  target_link_libraries(${target} PRIVATE test_main test_support ${ARGN})
  set_target_properties(${target} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  gtest_discover_tests(${target} TEST_PREFIX ${name}/ DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       NO_PRETTY_VALUES PROPERTIES TIMEOUT 600 PROCESSORS 4)
endfunction()

# A program that tests run, from tests/programs/NAME.cpp. Further arguments are libraries to link.
function(sennit_test_program name)
  add_executable(${name} programs/${name}.cpp)
  target_link_libraries(${name} PRIVATE ${ARGN})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endfunction()

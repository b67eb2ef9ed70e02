# A checker that never fires proves nothing. Each NAME.bug here changes one line in a copy of one of the library's files;
# the copy is linked in front of the library, and the named checker must then find the bug.
add_library(mutant_main OBJECT hunt.cpp)
target_link_libraries(mutant_main PUBLIC sennit_sim)

file(GLOB bugs CONFIGURE_DEPENDS *.bug)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${bugs})
foreach(bug ${bugs})
  get_filename_component(name ${bug} NAME_WE)
  file(STRINGS ${bug} source REGEX "^file: ")
  file(STRINGS ${bug} checker REGEX "^checker: ")
  string(REPLACE "file: " ${PROJECT_SOURCE_DIR}/ source ${source})
  string(REPLACE "checker: " "" checker ${checker})
  string(REPLACE " in " ";" checker ${checker})
  if(NOT EXISTS ${source})
    set(source ${bug})
  endif()
  # The linker can leave the original out only if it is an object of its own.
  set_source_files_properties(${source} TARGET_DIRECTORY sennit_objects sennit_sim PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  add_custom_command(OUTPUT ${name}.cpp DEPENDS ${bug} ${source} mutate.cmake
    COMMAND ${CMAKE_COMMAND} -DBUG=${bug} -DSOURCE=${source} -DCOPY=${name}.cpp -P ${CMAKE_CURRENT_SOURCE_DIR}/mutate.cmake)
  add_executable(mutant_${name} ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  target_link_libraries(mutant_${name} PRIVATE mutant_main)
  target_compile_options(mutant_${name} PRIVATE -w)
  set_target_properties(mutant_${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  add_test(NAME sim/mutation/${name} COMMAND mutant_${name} ${checker})
  set_tests_properties(sim/mutation/${name} PROPERTIES PROCESSORS 4) # Quarters of a core.
endforeach()

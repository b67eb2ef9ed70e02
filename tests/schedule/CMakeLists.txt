# Each kind of build has a table of its own, since a sanitizer makes a test cost more.
string(REGEX MATCH "^[a-z]+" kind "${SENNIT_SANITIZE}")
if(CMAKE_CROSSCOMPILING)
  set(kind emulated)
elseif(NOT kind)
  set(kind plain)
endif()
file(WRITE ${PROJECT_BINARY_DIR}/tests/costs.cmake "set(costs \"${CMAKE_CURRENT_SOURCE_DIR}/${kind}.costs\")\n")
set_property(DIRECTORY PROPERTY TEST_INCLUDE_FILES ${PROJECT_BINARY_DIR}/tests/costs.cmake
                                                   ${CMAKE_CURRENT_SOURCE_DIR}/schedule.cmake)

# The package is assembled in build/python/sennit. It is left out where pybind11 or Python's headers are missing.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The Python to build the package for")
find_package(Python COMPONENTS Interpreter Development.Module)
find_path(PYBIND11_INCLUDE_DIR pybind11/pybind11.h)
if(NOT Python_FOUND OR NOT PYBIND11_INCLUDE_DIR)
  if(NOT SENNIT_PYTHON STREQUAL AUTO)
    message(FATAL_ERROR "The Python package needs Python's headers and pybind11 (python3-dev and pybind11-dev)")
  endif()
  message(STATUS "No Python package: it needs python3-dev and pybind11-dev")
  return()
endif()

set(package ${PROJECT_BINARY_DIR}/python/sennit)
sennit_sources(sources src)
Python_add_library(sennit_python MODULE WITH_SOABI ${sources})
target_include_directories(sennit_python SYSTEM PRIVATE ${PYBIND11_INCLUDE_DIR})
target_compile_definitions(sennit_python PRIVATE SENNIT_VERSION="${PROJECT_VERSION}")
target_link_libraries(sennit_python PRIVATE Sennit::sennit)

set(SENNIT_PYTHON_DIR lib/python3/dist-packages CACHE STRING "Where, under the prefix, the Python package goes")
cmake_path(SET installed_package NORMALIZE /${SENNIT_PYTHON_DIR}/sennit)
file(RELATIVE_PATH to_libraries ${installed_package} /${CMAKE_INSTALL_LIBDIR})
set_target_properties(sennit_python PROPERTIES OUTPUT_NAME _core LIBRARY_OUTPUT_DIRECTORY ${package}
                                               INSTALL_RPATH $ORIGIN/${to_libraries})
install(TARGETS sennit_python DESTINATION ${SENNIT_PYTHON_DIR}/sennit COMPONENT runtime)

file(GLOB_RECURSE modules RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CONFIGURE_DEPENDS sennit/*.py sennit/*.pyi sennit/py.typed
     sennit/*.cpp)
foreach(module ${modules})
  configure_file(${module} ${PROJECT_BINARY_DIR}/python/${module} COPYONLY)
  cmake_path(GET module PARENT_PATH folder)
  install(FILES ${module} DESTINATION ${SENNIT_PYTHON_DIR}/${folder} COMPONENT runtime)
endforeach()

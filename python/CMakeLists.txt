# The package is assembled in build/python/sennit. It is left out where pybind11 or Python's headers are missing.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The Python to build the package for")
find_package(Python COMPONENTS Interpreter Development.Module)
find_path(PYBIND11_INCLUDE_DIR pybind11/pybind11.h)
if(NOT Python_FOUND OR NOT PYBIND11_INCLUDE_DIR)
  message(STATUS "No Python package: it needs python3-dev and pybind11-dev")
  return()
endif()

set(package ${PROJECT_BINARY_DIR}/python/sennit)
sennit_sources(sources src)
Python_add_library(sennit_python MODULE WITH_SOABI ${sources})
target_include_directories(sennit_python SYSTEM PRIVATE ${PYBIND11_INCLUDE_DIR})
target_compile_definitions(sennit_python PRIVATE SENNIT_VERSION="${PROJECT_VERSION}")
target_link_libraries(sennit_python PRIVATE Sennit::sennit)

file(GLOB modules CONFIGURE_DEPENDS sennit/*.py sennit/*.pyi sennit/py.typed)
file(MAKE_DIRECTORY ${package})
foreach(module ${modules})
  configure_file(${module} ${package}/ COPYONLY)
endforeach()

set(SENNIT_PYTHON_DIR lib/python3/dist-packages CACHE STRING "Where, under the prefix, the Python package goes")
file(RELATIVE_PATH to_libraries /${SENNIT_PYTHON_DIR}/sennit /${CMAKE_INSTALL_LIBDIR})
set_target_properties(sennit_python PROPERTIES OUTPUT_NAME _core LIBRARY_OUTPUT_DIRECTORY ${package}
                                               INSTALL_RPATH $ORIGIN/${to_libraries})
install(TARGETS sennit_python DESTINATION ${SENNIT_PYTHON_DIR}/sennit)
install(FILES ${modules} DESTINATION ${SENNIT_PYTHON_DIR}/sennit)

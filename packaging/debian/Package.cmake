# The Debian package: cpack --config build/CPackConfig.cmake
set(SENNIT_MAINTAINER "The Sennit authors <authors@sennit.invalid>" CACHE STRING "The Debian package's maintainer")

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT ${SENNIT_MAINTAINER})
set(CPACK_RESOURCE_FILE_LICENSE ${PROJECT_SOURCE_DIR}/LICENSE)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
"Sennit lets the processes of a cluster program send tagged messages, read and
write remote memory and run remote atomics, over lossy UDP and shared memory.
This package has the library, its C and C++ headers, the Python module, the
libfabric provider and the sennit command.")
set(CPACK_DEBIAN_PACKAGE_SECTION libs)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_LIST_DIR}/triggers)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "libipsec-mb1, libpmix2, openmpi-bin")
if(TARGET sennit_python)
  set(CPACK_DEBIAN_PACKAGE_DEPENDS python3)
  set(CPACK_DEBIAN_PACKAGE_RECOMMENDS python3-numpy)
endif()

configure_file(${CMAKE_CURRENT_LIST_DIR}/FollowPolicy.cmake.in FollowPolicy.cmake @ONLY)
set(CPACK_PRE_BUILD_SCRIPTS ${PROJECT_BINARY_DIR}/FollowPolicy.cmake)
include(CPack)

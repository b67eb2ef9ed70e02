# Where things are installed. Debian searches lib/<architecture> under /usr/local as under /usr, so one build serves
# both `cmake --install` and the .deb.
if(EXISTS /etc/debian_version AND CMAKE_LIBRARY_ARCHITECTURE)
  set(CMAKE_INSTALL_LIBDIR lib/${CMAKE_LIBRARY_ARCHITECTURE} CACHE STRING "Where, under the prefix, libraries go")
endif()
include(GNUInstallDirs)
# libfabric looks there, given the same prefix. With another, point FI_PROVIDER_PATH at it.
set(SENNIT_PLUGIN_DIR ${CMAKE_INSTALL_LIBDIR}/libfabric CACHE STRING "Where, under the prefix, the provider goes")
if(CMAKE_INSTALL_DOCDIR STREQUAL ${CMAKE_INSTALL_DATAROOTDIR}/doc/${PROJECT_NAME})
  string(TOLOWER ${CMAKE_INSTALL_DOCDIR} CMAKE_INSTALL_DOCDIR)
endif()

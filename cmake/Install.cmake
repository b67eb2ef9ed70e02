# `cmake --install`, the files for find_package and pkg-config, and `cpack` for the Debian package.
include(CMakePackageConfigHelpers)

install(TARGETS sennit EXPORT Sennit INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(TARGETS sennit_tool)
install(DIRECTORY include/sennit TYPE INCLUDE)
install(DIRECTORY docs/ TYPE DOC FILES_MATCHING PATTERN *.md PATTERN *.png PATTERN *.svg)
# Where Wireshark looks for Lua plug-ins, given the same prefix.
install(FILES tools/wireshark/sennit.lua DESTINATION ${CMAKE_INSTALL_LIBDIR}/wireshark/plugins)
if(TARGET sennit-fi)
  # Where libfabric looks, given the same prefix. With another, point FI_PROVIDER_PATH here.
  install(TARGETS sennit-fi DESTINATION ${CMAKE_INSTALL_LIBDIR}/libfabric)
endif()

set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/Sennit)
install(EXPORT Sennit NAMESPACE Sennit:: FILE SennitConfig.cmake DESTINATION ${package_dir})
write_basic_package_version_file(SennitConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${PROJECT_BINARY_DIR}/SennitConfigVersion.cmake DESTINATION ${package_dir})

file(RELATIVE_PATH to_headers ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(cmake/sennit.pc.in sennit.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/sennit.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Sennit authors")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION libs)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "libpmix2, python3-numpy")
include(CPack)

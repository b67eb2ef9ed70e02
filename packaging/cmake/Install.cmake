# `cmake --install` of the programs, and the files for find_package and pkg-config. The component `runtime` is what
# the Python wheel carries, and the target of that name builds it.
include(CMakePackageConfigHelpers)

install(TARGETS sennit EXPORT Sennit LIBRARY COMPONENT runtime NAMELINK_COMPONENT development
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(TARGETS sennit_tool COMPONENT runtime)
install(DIRECTORY include/sennit TYPE INCLUDE)
# Where Wireshark looks for Lua plug-ins, given the same prefix.
install(FILES tools/wireshark/sennit.lua DESTINATION ${CMAKE_INSTALL_LIBDIR}/wireshark/plugins)
install(TARGETS nccl-net-sennit DESTINATION ${CMAKE_INSTALL_LIBDIR}/sennit)
if(TARGET sennit-fi)
  install(TARGETS sennit-fi DESTINATION ${SENNIT_PLUGIN_DIR} COMPONENT runtime)
endif()
add_custom_target(runtime DEPENDS sennit sennit_tool $<TARGET_NAME_IF_EXISTS:sennit_python>
                                  $<TARGET_NAME_IF_EXISTS:sennit-fi>)

set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/Sennit)
install(EXPORT Sennit NAMESPACE Sennit:: FILE SennitConfig.cmake DESTINATION ${package_dir})
write_basic_package_version_file(SennitConfigVersion.cmake COMPATIBILITY ${SENNIT_COMPATIBILITY})
install(FILES ${PROJECT_BINARY_DIR}/SennitConfigVersion.cmake DESTINATION ${package_dir})

file(RELATIVE_PATH to_headers ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(packaging/cmake/sennit.pc.in sennit.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/sennit.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

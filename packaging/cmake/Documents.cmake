# The installed documents: the Markdown pages, the examples, and two things that are generated from the sources, the
# manual pages and the API reference.
install(FILES README.md CHANGELOG.md CONTRIBUTING.md SECURITY.md TYPE DOC)
install(FILES LICENSE TYPE DOC RENAME copyright)
install(DIRECTORY docs journal examples TYPE DOC PATTERN __pycache__ EXCLUDE)
configure_file(packaging/cmake/FinishDocuments.cmake.in FinishDocuments.cmake @ONLY)

if(NOT CMAKE_CROSSCOMPILING AND NOT SENNIT_SANITIZE)
  add_custom_command(OUTPUT man/man1/sennit.1 COMMAND sennit_tool manual man DEPENDS sennit_tool
                     COMMENT "Writing the manual pages")
  add_custom_target(manual ALL DEPENDS man/man1/sennit.1)
  install(DIRECTORY ${PROJECT_BINARY_DIR}/man/ TYPE MAN)
endif()

find_program(DOXYGEN doxygen)
if(DOXYGEN AND NOT SENNIT_SANITIZE)
  configure_file(packaging/cmake/Doxyfile.in Doxyfile @ONLY)
  file(GLOB documented CONFIGURE_DEPENDS include/sennit/* bindings/python/sennit/*.py)
  add_custom_command(OUTPUT doxygen/reference/index.html COMMAND ${CMAKE_COMMAND} -E rm -rf doxygen COMMAND ${DOXYGEN}
                     DEPENDS ${documented} ${PROJECT_BINARY_DIR}/Doxyfile COMMENT "Writing the API reference")
  add_custom_target(reference ALL DEPENDS doxygen/reference/index.html)
  install(DIRECTORY ${PROJECT_BINARY_DIR}/doxygen/reference TYPE DOC)
  install(FILES ${PROJECT_BINARY_DIR}/doxygen/man/man3/sennit.h.3 DESTINATION ${CMAKE_INSTALL_MANDIR}/man3)
endif()

install(SCRIPT ${PROJECT_BINARY_DIR}/FinishDocuments.cmake)

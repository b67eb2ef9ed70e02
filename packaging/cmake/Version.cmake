# The policy of docs/installing.md: before 1.0 each minor version is a series of its own, and from then on each
# major version is. The soname, the symbols' version and find_package all name the series.
if(PROJECT_VERSION_MAJOR EQUAL 0)
  set(SENNIT_ABI 0.${PROJECT_VERSION_MINOR})
  set(SENNIT_COMPATIBILITY SameMinorVersion)
else()
  set(SENNIT_ABI ${PROJECT_VERSION_MAJOR})
  set(SENNIT_COMPATIBILITY SameMajorVersion)
endif()

# ctest reads this. glibc counts the freed blocks in its threads' caches as in use, which would blur the measure.
set_tests_properties(fabric/Footprint.AContactedIdlePeerTakesAtMost128Bytes
                     PROPERTIES ENVIRONMENT GLIBC_TUNABLES=glibc.malloc.tcache_count=0)

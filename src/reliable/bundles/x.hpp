#pragma once
#include <cstdlib>
#include <cstdio>
namespace sennit { inline long xenv(const char* n,long d){const char*v=getenv(n);return v?atol(v):d;}
inline long xc[16]; }
#define XV(n,d) ([]{static const long v=sennit::xenv(n,d);return v;}())

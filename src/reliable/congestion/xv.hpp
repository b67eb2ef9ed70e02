#pragma once
#include <cstdlib>
#include <cstdio>
#define XV(name, fallback) ([] { static const double v = std::getenv("X_" #name) ? std::atof(std::getenv("X_" #name)) : (fallback); return v; }())

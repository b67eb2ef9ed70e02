// The whole C++ interface.
#pragma once

#include "sennit/checkpoint.hpp"     // IWYU pragma: export
#include "sennit/counter.hpp"        // IWYU pragma: export
#include "sennit/endpoint.hpp"       // IWYU pragma: export
#include "sennit/job.hpp"            // IWYU pragma: export
#include "sennit/memory_region.hpp"  // IWYU pragma: export
#include "sennit/task.hpp"           // IWYU pragma: export

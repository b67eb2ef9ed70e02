#pragma once

/// Marks what the shared library exports. Everything else is hidden.
#define SENNIT_API [[gnu::visibility("default")]]

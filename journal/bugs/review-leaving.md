# A review of the fixes for exits, and of `survive`'s interrupted steps

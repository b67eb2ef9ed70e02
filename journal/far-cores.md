# Cores that are far apart

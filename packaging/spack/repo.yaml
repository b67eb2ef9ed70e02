repo:
  namespace: sennit

// Stands for a program with MPICH linked in. Its status is 2 if it gets no domain.
#include <rdma/fi_domain.h>
#include <stdlib.h>
#include <string.h>

int main(void) {
  struct fi_info *hints = fi_allocinfo(), *info;
  struct fid_fabric* fabric;
  struct fid_domain* domain;
  hints->fabric_attr->prov_name = strdup("sennit");
  hints->caps = getenv("MPIR_CVAR_CH4_OFI_ENABLE_TAGGED") ? FI_MSG : FI_TAGGED;
  if (fi_getinfo(FI_VERSION(1, 5), NULL, NULL, 0, hints, &info) || fi_fabric(info->fabric_attr, &fabric, NULL))
    return 1;
  return fi_domain(fabric, info, &domain, NULL) == 0 ? 0 : 2;
}

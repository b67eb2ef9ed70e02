// Describes itself as the mtl/ofi of Open MPI 6, and opens a domain.
#include <rdma/fi_domain.h>
#include <stdio.h>

struct {
  int interface_version[3];
  char project[16];
  int project_version[3];
  char framework[32];
  int framework_version[3];
  char name[64];
  int version[3];
  void* calls[2];
} component = {.project = "ompi", .project_version = {6, 0, 0}, .framework = "mtl", .name = "ofi"};

int main(void) {
  struct fi_info* info;
  struct fid_fabric* fabric;
  struct fid_domain* domain;
  if (fi_getinfo(FI_VERSION(1, 17), NULL, NULL, 0, NULL, &info) || fi_fabric(info->fabric_attr, &fabric, NULL))
    return 1;
  puts(fi_domain(fabric, info, &domain, NULL) == 0 ? "opened" : "refused");
}

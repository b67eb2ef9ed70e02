#include "wire/session_packet.hpp"
#include "base/prefetch.hpp"
#include <chrono>
#include <cstdio>
#include <cstring>
#include <algorithm>
using namespace sennit; using namespace sennit::wire;
template<class F> void T(const char*n,F f){ std::vector<double> v; for(int r=0;r<41;r++){auto a=std::chrono::steady_clock::now(); for(int i=0;i<100;i++)f(r*100+i); v.push_back((std::chrono::steady_clock::now()-a).count()/4400.);} std::sort(v.begin(),v.end()); printf("%.1s%.0f ",n,v[20]);}
int main(){ auto*st=(std::byte*)aligned_alloc(4096,1<<16),*big=(std::byte*)aligned_alloc(4096,70<<20); memset(big,1,70<<20); constexpr size_t P=1472,D=P-Header::kBytes;
 for(int n:{16,1024}){ printf("| "); Header h{.session_id=5,.offset=0,.timestamp=7};
 T("memcpy",[&](int i){memcpy(st,big+i%n*44*D,44*D);asm volatile("":::"memory");});
 T("write",[&](int i){write_train({st,44*P},P,h,big+i%n*44*D);});
 T("verify",[&](int i){Header x=h;for(int k=0;k<44;k++,x.offset+=D)if(!is_intact_with_header({st+k*P,P},x))abort();});
 T("v+place",[&](int i){Header x=h;Bytes to{big+i%n*44*D,44*D};for(int k=0;k<44;k++,x.offset+=D){if(!is_intact_with_header({st+k*P,P},x))abort();prefetch_for_writing_ahead(to,k*D,D);memcpy(&to[k*D],st+k*P+P-D,D);}});
 T("fused",[&](int i){Header x=h;for(int k=0;k<44;k++,x.offset+=D)if(!copy_if_intact({st+k*P,P},x,big+i%n*44*D+k*D))abort();});
} puts("");}

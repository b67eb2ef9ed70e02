#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <stdarg.h>
#include <string.h>
#include <unistd.h>
#include <time.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/epoll.h>
#include <sys/uio.h>
#include <sys/syscall.h>
#include <netinet/in.h>
typedef unsigned long u; 
struct E{u a,b;const char*k;long n;int p,t,c;}; static struct E ev[3000000]; static int ne; static __thread int me,last=-1;
static inline u T(){struct timespec s;clock_gettime(CLOCK_MONOTONIC,&s);return s.tv_sec*1000000000ul+s.tv_nsec;}
static void R(const char*k,u a,long n,int p){u b=T(); if(!me)me=gettid()==getpid()?1:2;
 if(n<0&&last>=0&&ev[last].n<0&&a-ev[last].b<5000){ev[last].b=b;ev[last].c++;return;}
 int i=__sync_fetch_and_add(&ne,1); if(i<3000000){ev[i]=(struct E){a,b,n<0?"idle":k,n,p,me,1};last=i;}}
static int P(void*a){return a?((unsigned char*)a)[7]-1:-1;}
static int F(int f){static int c[1024];if(f>1023)return -1;if(!c[f]){char a[128];socklen_t l=128;c[f]=getpeername(f,(void*)a,&l)||((struct sockaddr*)a)->sa_family!=AF_INET?-1:P(a)+1;}return c[f]-1;}
static long L(struct msghdr*m){long n=0;for(int i=0;i<m->msg_iovlen;i++)n+=m->msg_iov[i].iov_len;return n;}
#define N(f) static long(*r)();if(!r)r=dlsym(RTLD_NEXT,#f);u t=T();
long syscall(long n,...){va_list v;va_start(v,n);long a[6];for(int i=0;i<6;i++)a[i]=va_arg(v,long);N(syscall)
 long x=r(n,a[0],a[1],a[2],a[3],a[4],a[5]);
 if(n==SYS_sendto)R("send",t,x,P((void*)a[4]));
 else if(n==SYS_sendmsg)R("send",t,x,P(((struct msghdr*)a[1])->msg_name));
 else if(n==SYS_recvmsg)R("recv",t,x,P(((struct msghdr*)a[1])->msg_name));
 else if(n==SYS_sendmmsg||n==SYS_recvmmsg){struct mmsghdr*m=(void*)a[1];if(x<0)R("",t,-1,0);for(int i=0;i<x;i++){R(n==SYS_sendmmsg?"send":"recv",t,m[i].msg_len,P(m[i].msg_hdr.msg_name));t=T();}}
 return x;}
ssize_t writev(int f,const struct iovec*v,int c){N(writev)long x=r(f,v,c);R("send",t,x,F(f));return x;}
ssize_t readv(int f,const struct iovec*v,int c){N(readv)long x=r(f,v,c);R("recv",t,x,F(f));return x;}
ssize_t send(int f,const void*b,size_t c,int g){N(send)long x=r(f,b,c,g);R("send",t,x,F(f));return x;}
ssize_t recv(int f,void*b,size_t c,int g){N(recv)long x=r(f,b,c,g);R("recv",t,x,F(f));return x;}
ssize_t sendmsg(int f,const struct msghdr*m,int g){N(sendmsg)long x=r(f,m,g);R("send",t,x,F(f));return x;}
ssize_t recvmsg(int f,struct msghdr*m,int g){N(recvmsg)long x=r(f,m,g);R("recv",t,x,F(f));return x;}
int epoll_wait(int a,struct epoll_event*b,int c,int d){N(epoll_wait)int x=r(a,b,c,d);if(x<=0)R("",t,-1,0);return x;}
int sched_yield(){N(sched_yield)int x=r();R("yield",t,T()-t>4000?0:-1,0);return x;}
int timerfd_settime(int a,int b,void*c,void*d){N(timerfd_settime)int x=r(a,b,c,d);R("timer",t,0,0);return x;}
int ppoll(struct pollfd*a,nfds_t b,const struct timespec*c,const sigset_t*d){N(ppoll)int x=r(a,b,c,d);R("wake",T(),x,0);return x;}
#define M(f) int f(long a,long b,long c,long d,long e,long g,long h,long i,long j,long k,long l,long m){N(f)R(">"#f,t,0,0);int x=r(a,b,c,d,e,g,h,i,j,k,l,m);R("<"#f,T(),0,0);return x;}
M(MPI_Irecv) M(MPI_Isend) M(MPI_Waitall) M(MPI_Sendrecv) M(MPI_Send) M(MPI_Wait) M(MPI_Allreduce) M(MPI_Alltoall)
__attribute__((destructor))static void D(){if(ne<500)return;char h[64],p[200];gethostname(h,64);sprintf(p,"%s/%s-%d",getenv("TR")?:"/tmp/ct/o",h,getpid());FILE*f=fopen(p,"w");if(!f)return;
 for(int i=0;i<ne&&i<3000000;i++)fprintf(f,"%lu %lu %s %ld %d %d %d\n",ev[i].a,ev[i].b,ev[i].k,ev[i].n,ev[i].p,ev[i].t,ev[i].c);fclose(f);}

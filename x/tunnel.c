// Joins two network namespaces through two tun devices, and spends some CPU on each packet.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>
static int fds[2]; static long cost;
static long now(void){struct timespec t;clock_gettime(CLOCK_THREAD_CPUTIME_ID,&t);return t.tv_sec*1000000000L+t.tv_nsec;}
static void *carry(void *a){long i=(long)a;static __thread char b[65536];for(;;){int n=read(fds[i],b,sizeof b);if(n<=0){usleep(1000);continue;}for(long e=now()+cost;now()<e;);if(write(fds[1-i],b,n)<0){}}}
int main(int c,char**v){cost=atol(v[1])*1000;for(int i=0;i<2;i++){struct ifreq r={0};strcpy(r.ifr_name,i?"tb":"ta");r.ifr_flags=IFF_TUN|IFF_NO_PI;fds[i]=open("/dev/net/tun",O_RDWR);if(ioctl(fds[i],TUNSETIFF,&r))return 1;}
pthread_t t;pthread_create(&t,0,carry,(void*)1);carry(0);}

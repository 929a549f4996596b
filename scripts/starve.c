// usage: starve SEED SHARE MEAN_MS GROUP CORE...   A stand-in for a host that withholds CPU.
// Takes each core for seeded bursts. A guest cannot move a thread off a core that the host has taken,
// so the threads of session GROUP that are ready there are held to it until the burst ends.
#define _GNU_SOURCE
#include <dirent.h>
#include <math.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
static double share, mean; static int seed, pids[64], npids;
static double now() { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
static volatile int over; static void end(int s) { over = 1; }
static void *run(void *arg) {
  int core = (long)arg; cpu_set_t one, was[64]; CPU_ZERO(&one); CPU_SET(core, &one);
  sched_setaffinity(0, sizeof one, &one); struct sched_param p = {1}; sched_setscheduler(0, SCHED_FIFO, &p);
  unsigned short s[3] = {seed, core, 77}; erand48(s); double at = now();
  while (!over) {
    // Pareto with shape 1.5, cut at 40 means.
    double burst = fmin(mean / 3 / pow(1 - erand48(s), 1 / 1.5), 40 * mean);
    at += -log(1 - erand48(s)) * mean * (1 - share) / share;
    if (at > now()) usleep((at - now()) * 1e6);
    at += burst; int held[64], n = 0;
    for (int i = 0; i < npids; i++) {
      char path[99], b[999]; sprintf(path, "/proc/%d/task", pids[i]); DIR *d = opendir(path); struct dirent *e;
      while (d && (e = readdir(d)) && n < 64) {
        int tid = atoi(e->d_name); if (!tid) continue;
        sprintf(path, "/proc/%d/task/%d/stat", pids[i], tid); FILE *f = fopen(path, "r"); if (!f) continue;
        char *c = fgets(b, sizeof b, f) ? strrchr(b, ')') : 0; fclose(f);
        if (!c || c[2] != 'R') continue;
        for (int k = 0; k < 37; k++) c = strchr(c + 1, ' ');
        if (atoi(c) == core && !sched_getaffinity(tid, sizeof one, &was[n]) && CPU_COUNT(&was[n]) > 1 && !sched_setaffinity(tid, sizeof one, &one)) held[n++] = tid;
      }
      if (d) closedir(d);
    }
    while (now() < at && !over) {}
    while (n--) sched_setaffinity(held[n], sizeof one, &was[n]);
  }
  return 0;
  {
  }
}
int main(int n, char **a) {
  signal(SIGTERM, end);
  seed = atoi(a[1]), share = atof(a[2]), mean = atof(a[3]) / 1e3;
  for (char *p = strtok(a[4], ","); p; p = strtok(0, ",")) pids[npids++] = atoi(p);
  for (int i = 5; i < n; i++) { pthread_t t; pthread_create(&t, 0, run, (void *)atol(a[i])); }
  for (int i = 0; i < 12000 && !over; i++) usleep(10000);
  over = 1; usleep(50000);
}

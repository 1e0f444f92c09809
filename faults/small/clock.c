/* Preloaded into a test node. The file $SHIM_DIR/clock holds the seconds that are added to its wall clock. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
static volatile long offset;
static void refresh(void) {
  char path[1024]; long seconds; snprintf(path, sizeof path, "%s/clock", getenv("SHIM_DIR"));
  FILE *f = fopen(path, "r"); if (!f) return;
  if (fscanf(f, "%ld", &seconds) == 1) offset = seconds;
  fclose(f);
}
static void *watch(void *unused) { for (;;) { usleep(20000); refresh(); } }
__attribute__((constructor)) static void start(void) {
  if (!getenv("SHIM_DIR") || strcmp(program_invocation_short_name, "java")) return;
  pthread_t t; refresh(); pthread_create(&t, 0, watch, 0);
}
int clock_gettime(clockid_t id, struct timespec *t) {
  static int (*real)(clockid_t, struct timespec *); if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int r = real(id, t); if (id == CLOCK_REALTIME) t->tv_sec += offset; return r;
}

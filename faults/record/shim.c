/* Preloaded into one test node. Files in $SHIM_DIR switch its disk's faults on and off.
   sync, read: "MILLISECONDS TEXT" delays each sync, or each pread, of a path that holds TEXT (-1: until the file goes).
   free: the bytes that the disk says are free.
   clock: the milliseconds that are added to the wall clock.
   fail: "ID ERRNO OP SKIP COUNT TEXT" fails COUNT calls of OP (write, sync, dirsync, create, rename, unlink, any) on a path that holds TEXT,
         after SKIP of them. ERRNO 0 kills the process at that call instead. The file "fired" then names the call.
   Every change under $SHIM_TRACK goes to $SHIM_DIR/undo with what it replaced, so that disks.py can drop what was never synced.
   $SHIM_SHIFT moves the ports that the process listens on, so that a proxy can stand for its host name. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/statvfs.h>
#include <unistd.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdarg.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
struct fault { volatile long delay; char match[256]; };
static struct fault syncs, reads; static volatile long free_bytes = -1, clock_ms;
static int control(const char *name, char *out, int size) {
  char path[1024]; snprintf(path, sizeof path, "%s/%s", getenv("SHIM_DIR"), name);
  int fd = open(path, O_RDONLY); if (fd < 0) return 0;
  int n = read(fd, out, size - 1); close(fd); out[n > 0 ? n : 0] = 0; return n > 0;
}
static void load(const char *name, struct fault *f) {
  char text[256]; long ms = 0;
  if (control(name, text, sizeof text)) sscanf(text, "%ld %200s", &ms, f->match);
  f->delay = ms;
}
static struct { volatile long id, err, skip, count; char op[32], match[256]; } failing;
static const char *track; static int undo = -1; static char *paths[65536]; static long serial;
static void refresh(void) {
  char order[400], op[32], match[256]; long id, err, skip, count;
  if (!control("fail", order, sizeof order)) failing.count = 0;
  else if (sscanf(order, "%ld %ld %30s %ld %ld %200s", &id, &err, op, &skip, &count, match) == 6 && id != failing.id) {
    failing.count = 0; failing.id = id; failing.err = err; failing.skip = skip; strcpy(failing.op, op); strcpy(failing.match, match); failing.count = count;
  }
  char text[64]; load("sync", &syncs); load("read", &reads);
  free_bytes = control("free", text, sizeof text) ? atol(text) : -1;
  if (control("clock", text, sizeof text)) clock_ms = atol(text);
}
static void *watch(void *unused) { for (;;) { usleep(20000); refresh(); } }
__attribute__((constructor)) static void start(void) {
  if (!getenv("SHIM_DIR") || strcmp(program_invocation_short_name, "java")) return;
  char log[1024]; snprintf(log, sizeof log, "%s/undo", getenv("SHIM_DIR"));
  if (getenv("SHIM_TRACK") && (undo = syscall(SYS_openat, AT_FDCWD, log, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600)) >= 0) track = getenv("SHIM_TRACK");
  pthread_t t; refresh(); pthread_create(&t, 0, watch, 0);
}
static void wait_for(int fd, struct fault *f) {
  if (!f->delay) return;
  char link[64], path[1024]; snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  int n = readlink(link, path, sizeof path - 1); if (n < 0) return; path[n] = 0;
  if (!strstr(path, f->match)) return;
  if (f->delay > 0) usleep(f->delay * 1000); else while (f->delay < 0) usleep(10000);
}
#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)
static int tracked(const char *path) { return track && !strncmp(path, track, strlen(track)); }
static char *path_of(int fd) { return fd >= 0 && fd < 65536 ? paths[fd] : 0; }
static void note(long kind, long ino, long a, long b, long c, const void *data, long n) {
  long head[6] = {kind, ino, a, b, c, n}; struct iovec v[2] = {{head, sizeof head}, {(void *) data, n}};
  int kept = errno; syscall(SYS_writev, undo, v, 2); errno = kept;
}
static void note_names(long kind, long ino, long id, const char *x, const char *y, const char *z) {
  char text[3100]; note(kind, ino, id, 0, 0, text, snprintf(text, sizeof text, "%s\n%s\n%s", x, y, z));
}
static long next_id(void) { return (long) getpid() << 32 | __sync_add_and_fetch(&serial, 1); }
static int fails(const char *op, const char *path) {
  if (failing.count <= 0 || (strcmp(failing.op, op) && strcmp(failing.op, "any")) || !strstr(path, failing.match)) return 0;
  if (__sync_fetch_and_sub(&failing.skip, 1) > 0 || __sync_fetch_and_sub(&failing.count, 1) <= 0) return 0;
  char file[1024], text[1200]; snprintf(file, sizeof file, "%s/fired", getenv("SHIM_DIR"));
  int fd = syscall(SYS_openat, AT_FDCWD, file, O_WRONLY | O_CREAT | O_APPEND, 0600);
  syscall(SYS_write, fd, text, snprintf(text, sizeof text, "%s %s\n", op, path)); syscall(SYS_close, fd);
  if (!failing.err) { kill(getpid(), SIGKILL); for (;;) usleep(1000); }
  errno = failing.err; return 1;
}
static void before_write(int fd, long at, long n) {
  struct stat st; if (fstat(fd, &st)) return;
  long have = st.st_size - at < n ? st.st_size - at : n; char *old = 0;
  if (have > 0) {
    char link[64]; snprintf(link, sizeof link, "/proc/self/fd/%d", fd); old = malloc(have);
    long got = syscall(SYS_pread64, fd, old, have, at);
    if (got < 0) { int in = syscall(SYS_openat, AT_FDCWD, link, O_RDONLY); got = syscall(SYS_pread64, in, old, have, at); syscall(SYS_close, in); }
    for (have = got; have > 0 && !old[have - 1]; have--) {}
  }
  note('W', st.st_ino, at, n, st.st_size, old, have > 0 ? have : 0); free(old);
}
static int synced(int fd, int (*real)(int)) {
  char *path = path_of(fd); struct stat st;
  if (!path || fstat(fd, &st)) { wait_for(fd, &syncs); return real(fd); }
  long id = next_id(); note('B', st.st_ino, id, 0, 0, path, S_ISDIR(st.st_mode) ? strlen(path) : 0);
  wait_for(fd, &syncs);
  if (fails(S_ISDIR(st.st_mode) ? "dirsync" : "sync", path)) { note('F', st.st_ino, id, 0, 0, 0, 0); return -1; }
  int r = real(fd); if (!r) note('S', st.st_ino, id, 0, 0, 0, 0);
  return r;
}
int fdatasync(int fd) { REAL(fdatasync); return synced(fd, real); }
int fsync(int fd) { REAL(fsync); return synced(fd, real); }
int open64(const char *path, int flags, ...) {
  REAL(open64); va_list rest; va_start(rest, flags); int mode = va_arg(rest, int); va_end(rest);
  if (!tracked(path)) return real(path, flags, mode);
  if (flags & O_CREAT && access(path, F_OK)) { if (fails("create", path)) return -1; note_names('C', 0, 0, path, "", ""); }
  int fd = real(path, flags, mode);
  if (fd >= 0 && fd < 65536 && !(flags & O_DSYNC)) paths[fd] = strdup(path);
  return fd;
}
int close(int fd) { REAL(close); if (path_of(fd)) paths[fd] = 0; return real(fd); }
ssize_t pwrite64(int fd, const void *from, size_t n, off64_t at) {
  REAL(pwrite64); char *path = path_of(fd);
  if (path) { before_write(fd, at, n); if (fails("write", path)) { int e = errno; real(fd, from, random() % 2 ? 0 : n / 1024 * 512, at); errno = e; return -1; } }
  return real(fd, from, n, at);
}
ssize_t write(int fd, const void *from, size_t n) {
  REAL(write); char *path = path_of(fd);
  if (path) { before_write(fd, lseek(fd, 0, SEEK_CUR), n); if (fails("write", path)) return -1; }
  return real(fd, from, n);
}
static void keep(const char *path, char *as) { /* A file that loses its name may get it back. */
  snprintf(as, 1024, "%s/trash/%lx", getenv("SHIM_DIR"), next_id());
  if (syscall(SYS_linkat, AT_FDCWD, path, AT_FDCWD, as, 0)) as[0] = 0;
}
int rename(const char *from, const char *to) {
  REAL(rename); char kept[1024];
  if (tracked(from)) { if (fails("rename", from)) return -1; keep(to, kept); note_names('R', 0, 0, from, to, kept); }
  return real(from, to);
}
int unlink(const char *path) {
  REAL(unlink); char kept[1024];
  if (tracked(path)) { if (fails("unlink", path)) return -1; keep(path, kept); if (kept[0]) note_names('U', 0, 0, path, "", kept); }
  return real(path);
}
int link(const char *from, const char *to) { REAL(link); if (tracked(to) && access(to, F_OK)) note_names('C', 0, 0, to, "", ""); return real(from, to); }
int mkdir(const char *path, mode_t mode) { REAL(mkdir); if (tracked(path) && access(path, F_OK)) note_names('C', 0, 0, path, "", ""); return real(path, mode); }
int bind(int fd, __CONST_SOCKADDR_ARG address, socklen_t size) {
  REAL(bind); struct sockaddr_in6 moved; const struct sockaddr *given = address.__sockaddr__;
  if (!getenv("SHIM_SHIFT") || size > sizeof moved || (given->sa_family != AF_INET && given->sa_family != AF_INET6)) return real(fd, given, size);
  memcpy(&moved, given, size);
  if (moved.sin6_port) moved.sin6_port = htons(ntohs(moved.sin6_port) + atoi(getenv("SHIM_SHIFT")));
  return real(fd, (struct sockaddr *) &moved, size);
}
ssize_t pread(int fd, void *to, size_t n, off_t at) { REAL(pread); wait_for(fd, &reads); return real(fd, to, n, at); }
ssize_t pread64(int fd, void *to, size_t n, off64_t at) { REAL(pread64); wait_for(fd, &reads); return real(fd, to, n, at); }
#define SHRINK(s) if (!r && free_bytes >= 0) s->f_bavail = s->f_bfree = free_bytes / s->f_frsize
int statvfs(const char *path, struct statvfs *s) { REAL(statvfs); int r = real(path, s); SHRINK(s); return r; }
int statvfs64(const char *path, struct statvfs64 *s) { REAL(statvfs64); int r = real(path, s); SHRINK(s); return r; }
int clock_gettime(clockid_t id, struct timespec *t) {
  REAL(clock_gettime); int r = real(id, t); long ms = clock_ms;
  if (id == CLOCK_REALTIME && ms) { long ns = t->tv_sec * 1000000000L + t->tv_nsec + ms * 1000000; t->tv_sec = ns / 1000000000L; t->tv_nsec = ns % 1000000000L; }
  return r;
}

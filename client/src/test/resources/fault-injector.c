// A library for LD_PRELOAD that fails one call of the C library on a file below FAULT_DIRECTORY.
// A test controls it through the file FAULT_CONTROL_FILE, which holds a `struct control`.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

struct control {
  int remaining_call_count;  // The call that lowers it to 0 fails.
  int error_number;
  char failed_call[248];
};

static struct control *control;
static const char *directory;

__attribute__((constructor)) static void map_control_file(void) {
  int descriptor = syscall(SYS_openat, AT_FDCWD, getenv("FAULT_CONTROL_FILE"), O_RDWR);
  directory = getenv("FAULT_DIRECTORY");
  control = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
}

static int is_armed(void) { return control && control->remaining_call_count > 0; }

static int fails_on_path(const char *function, long argument) {
  const char *path = (const char *)argument;
  if (!is_armed() || !path || strncmp(path, directory, strlen(directory)) != 0 ||
      __sync_sub_and_fetch(&control->remaining_call_count, 1) != 0) {
    return 0;
  }
  snprintf(control->failed_call, sizeof control->failed_call, "%s %s", function,
           path + strlen(directory));
  errno = control->error_number;
  return 1;
}

// An open file cannot be missing.
static int fails_on_descriptor(const char *function, long argument) {
  if (!is_armed() || control->error_number == ENOENT) {
    return 0;
  }
  char link[32], path[512] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", (int)argument);
  return readlink(link, path, sizeof path - 1) > 0 && fails_on_path(function, (long)path);
}

// On Linux, each of these functions takes its arguments in integer registers.
#define WRAP(name, fails, argument, failure_result)                        \
  long wrap_##name(long, long, long, long, long) __asm__(#name);           \
  long wrap_##name(long first, long second, long third, long fourth, long fifth) { \
    static long (*original)(long, long, long, long, long);                 \
    original = original ? original : dlsym(RTLD_NEXT, #name);              \
    return fails(#name, argument) ? failure_result : original(first, second, third, fourth, fifth); \
  }
#define WRAP_PATH(name) WRAP(name, fails_on_path, first, -1)
#define WRAP_SECOND_PATH(name) WRAP(name, fails_on_path, second, -1)
#define WRAP_DESCRIPTOR(name) WRAP(name, fails_on_descriptor, first, -1)

WRAP_PATH(access) WRAP_PATH(link) WRAP_PATH(lstat) WRAP_PATH(lstat64) WRAP_PATH(mkdir)
WRAP_PATH(open) WRAP_PATH(open64) WRAP_PATH(remove) WRAP_PATH(rename) WRAP_PATH(rmdir)
WRAP_PATH(scandir64) WRAP_PATH(stat) WRAP_PATH(stat64) WRAP_PATH(unlink)
WRAP(opendir, fails_on_path, first, 0)
WRAP_SECOND_PATH(__lxstat) WRAP_SECOND_PATH(__lxstat64) WRAP_SECOND_PATH(__xstat)
WRAP_SECOND_PATH(__xstat64) WRAP_SECOND_PATH(statx)
WRAP_DESCRIPTOR(fstat) WRAP_DESCRIPTOR(fstat64) WRAP_DESCRIPTOR(ftruncate)
WRAP_DESCRIPTOR(ftruncate64) WRAP_DESCRIPTOR(pread) WRAP_DESCRIPTOR(pread64) WRAP_DESCRIPTOR(pwrite)
WRAP_DESCRIPTOR(pwrite64) WRAP_DESCRIPTOR(read) WRAP_DESCRIPTOR(write)
WRAP(__fxstat, fails_on_descriptor, second, -1) WRAP(__fxstat64, fails_on_descriptor, second, -1)

// No test loses power, and real syncs would take most of its time.
int fsync(int descriptor) { return -fails_on_descriptor("fsync", descriptor); }
int fdatasync(int descriptor) { return -fails_on_descriptor("fdatasync", descriptor); }

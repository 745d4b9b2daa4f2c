/* Preloaded into a fleet's processes. While the folder $TALLYMARK_SLOW_SYNCS has a file with a
 * node's name, each of that node's syncs takes longer, by a time between the file's two numbers of
 * milliseconds. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char control[PATH_MAX];

/* A node's arguments end with its main class, the fleet's folder, its name and its data folder. */
__attribute__((constructor)) static void find_control(int count, char **arguments) {
  const char *folder = getenv("TALLYMARK_SLOW_SYNCS");
  if (folder && count >= 4 && strstr(arguments[count - 4], ".NodeMain")) {
    snprintf(control, sizeof control, "%s/%s", folder, arguments[count - 2]);
  }
}

static void linger(void) {
  FILE *file = control[0] ? fopen(control, "r") : NULL;
  long least, most;
  if (file) {
    int numbers = fscanf(file, "%ld %ld", &least, &most);
    fclose(file);
    if (numbers == 2) {
      usleep(1000 * (least + random() % (most - least + 1)));
    }
  }
}

int fsync(int file) {
  linger();
  return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(file);
}

int fdatasync(int file) {
  linger();
  return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file);
}

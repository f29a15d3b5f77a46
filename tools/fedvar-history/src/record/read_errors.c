// Fails half of the reads of DIRECTORY/results/* with EIO while the file DIRECTORY.read-errors exists,
// and appends one byte to that file for each failure.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static const char EXTENSION[] = ".read-errors";

ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
    char link[64], path[PATH_MAX + sizeof EXTENSION] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    char *name = readlink(link, path, PATH_MAX) > 0 ? strrchr(path, '/') : NULL;
    char *parent = name ? memrchr(path, '/', name - path) : NULL;
    if (parent && !strncmp(parent, "/results/", strlen("/results/")) && random() % 2) {
        strcpy(parent, EXTENSION);
        int counter = open(path, O_WRONLY | O_APPEND | O_CLOEXEC);
        if (counter >= 0) {
            dprintf(counter, "x");
            close(counter);
            errno = EIO;
            return -1;
        }
    }
    return syscall(SYS_pread64, descriptor, buffer, size, offset);
}

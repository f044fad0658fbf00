/* Preload it. While the file $SLOW_SYNC holds a number, each sync takes that many milliseconds longer. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int slowly(long call, int fd) {
    int ms = 0;
    FILE *file = getenv("SLOW_SYNC") ? fopen(getenv("SLOW_SYNC"), "r") : NULL;
    if (file) {
        if (fscanf(file, "%d", &ms) == 1) usleep(ms * 1000);
        fclose(file);
    }
    return syscall(call, fd);
}
int fsync(int fd) { return slowly(SYS_fsync, fd); }
int fdatasync(int fd) { return slowly(SYS_fdatasync, fd); }

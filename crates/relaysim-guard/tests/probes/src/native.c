/* Leaks and escapes in compiled C. They use only `localhost` and paths that do not exist. */
#include <cpuid.h>
#include <netdb.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <time.h>

static void *return_argument(void *argument) { return argument; }

void attempt_native_escape(const char *name) {
    struct timeval time;
    struct addrinfo *addresses;
    pthread_t thread;
    if (!strcmp(name, "native_socket")) socket(AF_INET, SOCK_DGRAM, 0);
    if (!strcmp(name, "native_clock")) gettimeofday(&time, NULL);
    if (!strcmp(name, "native_lookup")) getaddrinfo("localhost", NULL, NULL, &addresses);
    if (!strcmp(name, "native_thread")) pthread_create(&thread, NULL, return_argument, NULL);
    if (!strcmp(name, "native_file")) fopen("missing/file", "r");
}

unsigned read_native_cpu_features(void) {
    unsigned eax, ebx, ecx = 0, edx;
    __get_cpuid(1, &eax, &ebx, &ecx, &edx);
    return ecx;
}

unsigned long read_native_entropy(void) {
    unsigned long value = 0;
    return getrandom(&value, sizeof value, 0) > 0 ? value : 0;
}

int read_native_input(void) {
    FILE *file = fopen("config/input.txt", "r");
    int character = fgetc(file);
    fclose(file);
    return character;
}

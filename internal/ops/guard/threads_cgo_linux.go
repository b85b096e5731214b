package guard

/*
#define _GNU_SOURCE
#include <malloc.h>
#include <pthread.h>

static void use_small_threads(size_t stack) {
#ifdef __GLIBC__
	pthread_attr_t attr;
	mallopt(M_ARENA_MAX, 1);
	if (pthread_attr_init(&attr) == 0) {
		if (pthread_attr_setstacksize(&attr, stack) == 0) {
			pthread_setattr_default_np(&attr);
		}
		pthread_attr_destroy(&attr);
	}
#endif
}
*/
import "C"

// threadStack is for C code alone, such as the resolver's. Goroutines have stacks of their own.
const threadStack = 1 << 20

// useSmallThreads keeps this process's later threads from using up 'ulimit -v'. By default glibc gives each a stack
// of 8 MiB and a malloc arena of 64 MiB. Programs that we run do not inherit the change.
//
// Call it early: glibc fixes its limit on arenas once it has made about eight.
func useSmallThreads() { C.use_small_threads(threadStack) }

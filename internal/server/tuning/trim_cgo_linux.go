package tuning

/*
#include <malloc.h>

static void trim(void) {
#ifdef __GLIBC__
	malloc_trim(0);
#endif
}
*/
import "C"

// TrimCHeap gives the system what Pebble has freed. Otherwise each of glibc's arenas keeps the most that it has ever held.
func TrimCHeap() { C.trim() }

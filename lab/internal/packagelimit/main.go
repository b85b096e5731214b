// Packagelimit prints how many of the lab's packages "make test" may test at once.
//
// Go would test one for each core. But several of them run cells under load, and need two cores each:
// with less, their servers and clients are starved for longer than the promises allow for.
// This is a program because Go heeds a container's limit on CPU, which nproc may not.
package main

import (
	"fmt"
	"runtime"
)

func main() {
	fmt.Println(max(1, runtime.GOMAXPROCS(0)/2))
}

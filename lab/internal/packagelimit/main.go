// Packagelimit prints how many of the lab's packages "make test" may test at once,
// or with -quarter how many tests one package may run at once.
//
// Go would test one for each core. But several of them run cells under load, and need two cores each:
// with less, their servers and clients are starved for longer than the promises allow for.
// This is a program because Go heeds a container's limit on CPU, which nproc may not.
package main

import (
	"flag"
	"fmt"
	"runtime"
)

func main() {
	quarter := flag.Bool("quarter", false, "print a quarter of the cores, or two")
	flag.Parse()
	if cores := runtime.GOMAXPROCS(0); *quarter {
		fmt.Println(max(2, cores/4))
	} else {
		fmt.Println(max(1, cores/2))
	}
}

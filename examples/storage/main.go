// Storage is a small log service that shows why locks need fencing.
//
//	client ──> master a ─┐
//	           master b ─┴─> disk
//
// The masters hold an election, and the leader decides in which slot of the disk
// each record goes. Two that both believe they lead would fill the same slots.
//
//	storage disk -dir DIR [-fencing=false]
//	storage master -disk HOST:PORT
//	storage demo [-fencing=false] [-freeze 60s] [-- FLAGS OF bastion dev]
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// primary is the masters' election, and so the lock that guards the disk.
const primary = "/storage/primary"

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	log.SetFlags(log.Ltime | log.Lmsgprefix)
	if len(os.Args) < 2 {
		log.Fatal("say disk, master or demo")
	}
	role := os.Args[1]
	flags := flag.NewFlagSet(role, flag.ExitOnError)
	name := flags.String("name", role, "what to call this process in its log")
	fencing := flags.Bool("fencing", true, "disk, demo: refuse the writes of former leaders")
	dir := flags.String("dir", ".", "disk: where to keep the records")
	disk := flags.String("disk", "", "master: the disk's address")
	freeze := flags.Duration("freeze", time.Minute, "demo: how long the leader is frozen")
	bastion := flags.String("bastion", "bin/bastion", "demo: the program that runs a cell")
	_ = flags.Parse(os.Args[2:]) // it exits if it must
	log.SetPrefix(fmt.Sprintf("%-5s ", *name))

	err := fmt.Errorf("there is no %q; say disk, master or demo", role)
	switch role {
	case "disk":
		err = runDisk(ctx, *dir, *fencing)
	case "master":
		err = runMaster(ctx, *disk)
	case "demo":
		err = runDemo(ctx, append([]string{*bastion, "dev", "--port=7700"}, flags.Args()...), *fencing, *freeze)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// listen takes any free port, and says which on stdout.
func listen() (*net.TCPListener, error) {
	ln, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err == nil {
		fmt.Println(ln.Addr())
	}
	return ln, err
}

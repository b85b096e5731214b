package guard

import (
	"os"
	"os/signal"
	"syscall"
	"testing"
	"time"
)

const guardianWord = "guardian"

// TestMain makes this binary a guardian too, whose launcher stops on its way until it is continued.
func TestMain(m *testing.M) {
	if len(os.Args) < 3 || os.Args[1] != guardianWord {
		os.Exit(m.Run())
	}
	if os.Args[2] == launchWord {
		continued := make(chan os.Signal, 1)
		signal.Notify(continued, syscall.SIGCONT)
		group(os.Getpid()).signal(syscall.SIGSTOP)
		<-continued
	}
	if err := Guardian(os.Args[2:]); err != nil {
		panic(err)
	}
}

func TestSignalDuringTheLaunchReachesTheCommand(t *testing.T) {
	link, guardian, err := startGuardian(Command{Guardian: []string{os.Args[0], guardianWord}, Argv: []string{"sleep", "45"}})
	if err != nil {
		t.Fatal(err)
	}
	defer guardian.Wait()
	defer link.close()
	reports := receive[report](link)
	link.send(order{Until: now() + time.Hour})
	if first, second := <-reports, <-reports; first.Started == 0 || second.Stopped == 0 {
		t.Fatalf("got %+v and %+v, want a start and a stop", first, second)
	}

	link.send(order{Signal: syscall.SIGUSR1})
	link.send(order{Signal: syscall.SIGCONT})
	if got, want := <-reports, (report{Status: SignalStatus(syscall.SIGUSR1)}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

package guard

import (
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"testing"
	"time"
)

const (
	guardianArg       = "guardian"
	promptGuardianArg = "prompt-guardian"
)

// TestMain makes this binary a holder or a guardian too. Under guardianArg the launcher stops on its way until it is continued.
func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == holderArg {
		os.Exit(runHolder())
	}
	if len(os.Args) == 2 && os.Args[1] == steppedHolderArg {
		os.Exit(runSteppedHolder())
	}
	if len(os.Args) == 2 && os.Args[1] == threadsArg {
		printSpacePerThread()
		return
	}
	if len(os.Args) == 2 && os.Args[1] == countArg {
		printThreadCount()
		return
	}
	if len(os.Args) < 3 || os.Args[1] != guardianArg && os.Args[1] != promptGuardianArg {
		os.Exit(m.Run())
	}
	if os.Args[1] == guardianArg && os.Args[2] == launchArg {
		continued := make(chan os.Signal, 1)
		signal.Notify(continued, syscall.SIGCONT)
		group(os.Getpid()).signal(syscall.SIGSTOP)
		<-continued
	}
	if err := runGuardian(os.Args[2:]); err != nil {
		panic(err)
	}
}

// startStuckLaunch returns a guardian whose launcher has been told to go ahead, and has not.
func startStuckLaunch(t *testing.T) (*link, <-chan report) {
	link, guardian, err := startGuardian(Command{Guardian: []string{os.Args[0], guardianArg}, Argv: []string{"sleep", "45"}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		link.close()
		guardian.Wait()
	})
	link.file.SetReadDeadline(time.Now().Add(45 * time.Second))
	reports := receive[report](link)
	link.send(directive{Lease: &lease{StopAt: now() + time.Hour, End: now() + time.Hour}})
	link.send(directive{Launch: true})
	if first, second := <-reports, <-reports; first.Started == 0 || second.Stopped == 0 {
		t.Fatalf("got %+v and %+v, want a start and a stop", first, second)
	}
	return link, reports
}

func wantOutcome(t *testing.T, reports <-chan report, want *outcome) {
	t.Helper()
	if first, last := <-reports, <-reports; !first.CommandEnded || last.Outcome == nil || *last.Outcome != *want {
		t.Errorf("got %+v and then the outcome %+v, want the command's end and %+v", first, last.Outcome, want)
	}
}

func TestSignalDuringTheLaunchReachesTheCommand(t *testing.T) {
	link, reports := startStuckLaunch(t)
	link.send(directive{Signal: syscall.SIGUSR1})
	link.send(directive{Signal: syscall.SIGCONT})
	wantOutcome(t, reports, killedBy(syscall.SIGUSR1))
}

func TestSIGTERMEndsALaunchThatHangs(t *testing.T) {
	link, reports := startStuckLaunch(t)
	link.send(directive{Signal: syscall.SIGTERM})
	wantOutcome(t, reports, killedBy(syscall.SIGTERM))
}

func TestProcessNameCannotPassForOtherFields(t *testing.T) {
	got := parseStat("7 (a) T 1 (b) S 1 20 30 0 -1 4194304 0 0 0 0 0 0 0 0 20 0 3 0 999 0 0 0 0 0 0 0 0 262144 0 0 0\n")
	want := stat{name: "a) T 1 (b", state: 'S', parent: 1, group: 20, session: 30, threads: 3, started: 999}
	if got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

// Each process of the chain has ended, and left a successor, by the time that it is asked about.
func TestSearchFollowsAChainOfProcesses(t *testing.T) {
	const length = 5
	for complete := false; !complete; { // it is not if the numbers wrap around
		newest, found := os.Getpid(), 0
		complete = everyProcess(func(pid int) bool {
			if pid == newest && found < length {
				successor := exec.Command("true")
				if err := successor.Run(); err != nil {
					t.Fatal(err)
				}
				newest, found = successor.Process.Pid, found+1
			}
			return true
		})
		if complete && found < length {
			t.Fatalf("the search ended after %d of %d processes", found, length)
		}
	}
}

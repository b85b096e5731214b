# CI in under twenty minutes

At `fa4dfec0`, `.ci/run` took 1,673 s on 32 cores from a cold cache. No check could go, and tests that keep time could get [no busier neighbours](flakes.md).

| step | took, s | why | change |
|---|---|---|---|
| build, lint, packages | 142 | Four compilations, one after another | They run side by side, with the models and the simulator |
| public packages | 181 | Their tests need about 60. But `-p 3` also limits the compiler, and nothing had yet been built for the race detector | That is built beforehand |
| the other packages | 394 | The cores' tests are serial, and `state` began last. So did `replica`, which takes 168 | The cores move to the first phase, with a process for each test. `replica` starts first, two tests at a time, in the room that they leave |
| the lab | 268 | Bounded on purpose | Only built beforehand |
| upgrade, power, torture, serving | 332 | They wait, and need an idle machine | None |
| mutants, models, seeds | 352 | A mutant is mostly compiling. The models had four jobs | Below; eight jobs |

To compile and link one mutant of `master` took 17 to 19 s of CPU. With almost no garbage collection in the tools it took 13 to 14, and without debugging data too, 10.5.
Turning off inlining gains more, but changes what tests of allocation see. The unbroken tests are now linked once for each package, and not for each catcher.

`t.Parallel` in the cores was not tried: it would touch 600 tests, and those of `state` measure the heap.
With a process for each, they took 1,370 s of CPU under the race detector, compiling included, with `GOGC=400`. The simulator's seeds took 370.

## Known bugs that depend on timing

Twice a test of a known bug kept good work from landing: once timing hid the bug, and once it upset the test's own set-up. So it was not enough to make
`knownbug.Expect` lenient. Every `TestKnownIssue` outside `internal/core` is now skipped by `timed-test`, and run last by `known-bug-test`, which only reports.
Those in the cores are deterministic, and still block. Three tests that timing could upset were renamed to join the rest.

`TestKnownIssueChangesQueueForAsLongAsTheMasterIsFull` had a fake master, which no rebuild could have changed. It now overloads real processes.
A first version measured the cell with 256 callers in a closed loop, and then offered three times that. The loop saw 423 changes a second of a cell that then
made 1,270, so the bug did not show in two runs of five. It now offers, in each second, three times the best second so far, and showed the bug in six runs of six, on 2 and on 32 cores.

## One program for most mutants

By cell version 8 there were nearly 900 mutants, and each was compiled apart: at ten seconds each that is two and a half hours of CPU, and it filled Go's cache with tens of gigabytes just before the tests that keep time.
Now the overlay gives each mutated function a broken copy, and a first statement that calls the copy if the environment names that mutant. So a package is compiled once. The control is the same program with no mutant on.
A mutant is still built apart if it changes something outside a function's body, or if its catcher is a test of the command, which gives the program an environment of its own.

All were caught, in 21 minutes of CPU and four and a half of waiting, on eight shared cores. What is left is mostly catchers that wait out their deadlines.

- To put the broken body in a block of the same function would have changed what `:=` means beside parameters and named results. Hence the copy.
- To name the mutant by the program's path, so that it reached every child, missed more mutants than the environment did. We did not find out why.

On an idle machine with 32 cores of the quicker kind, the first phase (models, lint, cores, seeds and mutants) then took 310 s, with only the modules and some dependencies in the cache.

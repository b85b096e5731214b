.PHONY: build dist dist-test quick-test test core-test timed-test known-bug-test upgrade-test power-test serving-test torture-test burst-test mutants model demo fencing-demo lint generate fixtures refixtures clean

build:
	go build -o bin/bastion ./cmd/bastion
	cd lab && go build -o ../bin/bastion-lab ./cmd/bastion-lab

# What docs/installing.md lists. PYTHON must have pip, setuptools and wheel.
PLATFORMS = linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
PYTHON = /usr/bin/python3
dist:
	PYTHON=$(PYTHON) deploy/dist.sh $(PLATFORMS)

# It installs the package, so it needs root, and namespaces in which this machine is not changed.
ISOLATED = unshare --mount --net --pid --mount-proc --kill-child
dist-test:
	go mod download
	@if $(ISOLATED) true; then PYTHON=$(PYTHON) $(ISOLATED) deploy/dist_test.sh; \
	else echo "Skipping the test of the packages: this machine does not permit namespaces."; fi

# The deterministic tests: the cores, the formats, the simulator, and that the layers and the mutants' markers are in order.
# They use no real time, so they may share a machine.
quick-test:
	go test -C lab ./internal/sim ./mutants & lab=$$!; \
	go test ./internal/core/... ./internal/name ./internal/pb ./internal/test/compat && go test -run 'ImportOneWay|BringsNoServer|CoreIsPure|Architecture' .; \
	cores=$$?; wait $$lab && exit $$cores

# -count=1, since Go's test cache cannot see that a test builds and runs the programs.
# On two cores the slowest package takes about the 10 minutes that Go would allow it.
GO_TEST = go test -count=1 -timeout=30m $(TESTFLAGS)
KNOWN_BUGS = ^TestKnownIssue
SPREAD = "$(CURDIR)/tools/spread.sh"
test:
	$(MAKE) core-test
	$(MAKE) timed-test
	$(MAKE) known-bug-test

core-test:
	$(GO_TEST) -exec '$(SPREAD) 6' ./internal/core/...

# These use real time, so only a few packages go at once: see journal/flakes.md. The public ones go
# by themselves, since each runs many cells with leases of 3 s in one process. Of the others the longest start first.
# The hostile tenant goes alone, since it cannot tell a starved machine from a successful attack.
# First comes sync, or the kernel may write gigabytes of compilers' output just as the replicas need the disk.
#
# Under the race detector even an idle cell takes a quarter of a core, so a package runs only a test for every four cores.
# Each page that the detector maps afresh interrupts every core that the process is on. So a public package keeps to that share, and keeps its pages.
QUARTER = $$(go run -C "$(CURDIR)/lab" ./internal/packagelimit -quarter)
PUBLIC_ENV = GOMAXPROCS=$(QUARTER) GORACE="$$GORACE clear_shadow_mmap_threshold=16777216"
timed-test: GO_TEST += -skip '$(KNOWN_BUGS)'
timed-test:
	sync
	$(PUBLIC_ENV) $(GO_TEST) -p 2 $$(go list ./... | grep -vE '/(cmd|internal|clients)/')
	$(GO_TEST) -exec '$(SPREAD) 2' ./internal/server/replica & replica=$$!; \
	$(GO_TEST) -p 4 -parallel $(QUARTER) $$(go list ./clients/... ./cmd/... ./internal/server/storage ./internal/test/... ./internal/... | grep -vE '/internal/core/|/server/replica$$'); \
	others=$$?; wait $$replica && exit $$others
	sync
	cd lab && $(GO_TEST) -p $$(go run ./internal/packagelimit) -parallel $(QUARTER) $$(go list ./... | grep -v /hostile$$)
	cd lab && $(GO_TEST) ./hostile

# Outside the cores, timing can hide a known bug or upset the steps that lead to it. So those tests only report.
known-bug-test:
	@status=0; for module in . lab; do \
		(cd $$module && grep -rl --include='*_test.go' '^func TestKnownIssue' . | grep -vE '^./(lab|internal/core)/' | xargs -r dirname | sort -u | xargs -r $(GO_TEST) -run '$(KNOWN_BUGS)') || status=1; \
	done; \
	if [ $$status != 0 ]; then echo "A known bug did not show as KNOWN_ISSUES.md says. That fails nothing: see above whether it has been fixed."; fi

# The commit of the last release. Its newest cell version must be older than this one's.
PREVIOUS_RELEASE = 13a468f2811385e7bdb692c8b5ed0a564b6ee6ae
upgrade-test:
	lab/promises/upgrade-from.sh $(PREVIOUS_RELEASE)

# Power cuts need root and loop devices. The private mount namespace takes the mounts with it, however the test ends.
power-test:
	if unshare --mount true; then \
		go test -C lab -count=1 -v -exec 'unshare --mount' ./promises -run PowerCuts -power.rounds 3; \
	else echo "Skipping the power cuts: this machine does not permit a mount namespace."; fi

# The next two hold every wait to P10's 5 s, so they need 16 cores that are otherwise idle.
serving-test:
	go test -C lab -count=1 -timeout=30m ./promises -run 'TestLoadAsShipped|TestAFullMaster' -serving.long

# This seed once found a bug. A minute is long enough to reach a trial.
# The second run has what only a large cell does, with quotas and more of ZooKeeper's nodes. The third has that under the race detector.
torture-test: build
	bin/bastion-lab torture --seed 9000000 --duration 1m
	go test -C lab -count=1 -v ./cmd/bastion-lab -run TestTortureAsIfLarge -large.for 50s
	go test -C lab -count=1 -v ./cmd/bastion-lab -run TestLargeCellUnderTheRaceDetector -large.race

# Bursts at full size against the shipped settings: no election, and a bystander is served within 5 s. It takes a minute.
# CI does not run it, because any stall of the machine brings about an election. Run it alone after changing a port's limits.
burst-test:
	go test -C lab -count=1 -v ./hostile -run TestBurstsDoNotDeposeTheMaster -quiet

mutants:
	cd lab && go test -count=1 -timeout=1h ./mutants -mutants $(MUTANTFLAGS)
	go test -count=1 ./clients/python -run Mutants -mutants

model:
	model/check.sh $(MODELFLAGS)

demo: build
	bin/bastion-lab demo

FENCING = true
fencing-demo:
	go build -o bin/ ./cmd/bastion ./examples/storage
	bin/storage demo -fencing=$(FENCING)

RUFF = ruff
lint:
	$(RUFF) check
	go vet ./...
	cd lab && go vet ./...
	cd model/identity && go vet ./...
	cd model/effects && go vet ./...
	cd tools/lint && go build -o ../../bin/golangci-lint github.com/golangci/golangci-lint/v2/cmd/golangci-lint
	bin/golangci-lint run ./...
	cd lab && ../bin/golangci-lint run ./...
	cd model/identity && ../../bin/golangci-lint run ./...
	cd model/effects && ../../bin/golangci-lint run ./...

generate:
	go tool -modfile=tools/go.mod buf generate
	go tool -modfile=tools/go.mod buf generate --template buf.gateway.yaml

# Records what a new version means: see internal/version/README.md. It changes nothing that is recorded already.
fixtures:
	go test -count=1 ./internal/test/compat -record

# Records the newest cell version and protocols afresh. That is only for a version that is still being added.
refixtures:
	go test -count=1 ./internal/test/compat -record -afresh

clean:
	rm -rf bin dist

# A client for Python

## The problem

Only Go had a whole client. A program in Python could take a lock through the gRPC gateway, but had to count its own leases, number its own changes and
notice its own jeopardy. The examples that showed how were some 430 lines, had no watches, and had never met the random faults that the Go client has.

All figures here are from four cores of a 32-core machine that was busy with other work, with Python 3.11.

## Frames, not gRPC

| | frames over TCP | gRPC calls | frames in a gRPC stream |
|---|---|---|---|
| a coherent cache | yes | no: a gateway [acknowledges for nobody](gateway.md) | yes |
| finds proxies, and moves when asked | yes | no | no: the addresses that a cell gives out are for TCP |
| a fleet | yes | a gateway takes 4,096 connections | likewise |
| dependencies | none | grpcio and protobuf: 8 MB, compiled | the same |
| after `fork` | ours to get right | tooz skips its tests that fork for its own gRPC driver | the same |
| reads past the cache, one after another | 1,080 a second | 810, by `examples/python` | not measured |

Speed decided nothing. The price of frames is a codec for protocol buffers, of 150 lines, and messages that are written out by hand. A test holds each field to `proto/`.
It noticed when fields were renamed while the client was being written. Generated code would have needed the protobuf runtime, at a
version that suits every other library in the program.

## One thread owns the session

In Go any goroutine takes a step of the session under a mutex. That was not built here, because Python runs signal handlers between any two instructions of the main
thread. A `KeyboardInterrupt` in the middle of a step would leave the session half changed, and a handler that closed the client would wait for its own thread. So one thread takes every step,
and the others post functions to it and hold no lock that it needs.

A cache hit cannot afford that round trip. It reads the session from the caller's thread, and counts only if a counter of steps was even and did not move meanwhile. So the core need not
order its writes for other threads. `BASTION_PROGRAM=../../bin/bastion python3 -m tests.bench`, in `clients/python`, gave:

| a second | 1 thread | 16 threads |
|---|---|---|
| cached reads | 509,000 | 780,000 |
| reads past the cache | 2,700 | 7,700 |
| writes, with one replica | 1,250 | 5,400 |

That thread needs the GIL after each system call. Beside 1, 16 and 64 threads that never paused, the least that was left of a 12 s lease was 9.7, 8.9 and 7.2 s.

**A wrong guess.** The Go client asks its socket whether bytes are unread before it gives up on a proxy. The first plan for doing without that was to read the clock, then the socket, and
then tick. But a process that is paused between the two would then judge a renewal by a time from before the pause, and miss that its cache lease had lapsed (C6). The clock is read last, and a
test pauses the driver at that place.

## Dialling

The Go client has one mechanism for reconnecting, one for a search, one for a move and one for a dial that a firewall drops. Here a pure `Connector` does all four by one rule: an attempt that is
slow is not given up, the next begins beside it, and the first to be welcomed wins. The wait is 0.2 s while there is no TCP connection, and 1 s during a handshake. Its first form
waited 1 s in both cases, which would have kept a firewalled client from its proxy for over 5 s.

## Forks

A child must not use the session, and must not end it by leaving a `with` block. Each use compares the process's id, and a count of forks, with those at the start. The id alone would miss a descendant
that is given its ancestor's id. The count alone would miss a fork by C code, which runs no hook. Each has a test. Nothing is closed in the child: the parent shuts its socket down, so a copy does no harm.

## The same faults, and the same checker

A second load, written in Python, would have drifted from the first, and could not have served as the probes of P10. Instead torture's load calls an interface, and one side of that passes each call to a
Python process that is paused along with it. The times in the history are taken in Go, so each operation looks a little longer than it was. That can hide a violation, but cannot make one.
[The runs](runs/python.md) show what was caught all the same.

## tooz

Tooz 3.1 has 81 tests of a driver. ZooKeeper's passes 73 and skips 8. Ours passes 77, with the five of shared locks among them, and skips [four](../docs/python.md#tooz). One of those passes with ZooKeeper:
a coordinator removes a membership that another session made. That could be imitated with files that mark a member as gone, but P6 says that a session keeps its ephemeral files, and the driver keeps to it.

Calls are synchronous, and return results that are done. Tooz's executor would be a thread that a forked worker lacks.

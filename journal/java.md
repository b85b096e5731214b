# A library for Java

## The problem

An adoption review found that Java could reach a cell only through ZooKeeper's port, which sees only its mount. So Java and Go could not share an election, and Java had no sequencers.

## Which protocol

| option | a user installs | why not |
|---|---|---|
| frames, with a cache | protobuf | It would be the third copy of the session's core. Python's took several rounds of tests to get right. |
| gRPC | grpc-java, Netty, Guava, protobuf | Those clash with the versions that large Java programs already have, and Debian's grpc-java is 1.41. |
| **JSON, on `java.net.http`** | nothing | Chosen. It costs a small JSON reader and XXH64, and base64 on large files. |

The rest of this section, and the next two, describe release 0.8. [java-network.md](java-network.md) has what replaced them.

Only the last was built. It uses HTTP/1.1. Over HTTP/2 the JDK keeps one connection to a server and never pings it, so after a partition every retry would share the dead one.

## One rule for finding a server

Every call can be repeated, since each change has a ticket. So the library has no monitor of health: a call that is late is also sent to the next server, and the first answer wins.
A call that is meant to wait moves when a renewal has been answered elsewhere. Renewals are at most 2 s apart for that reason.

## The clock

`System.nanoTime` stops while a machine sleeps, and a time daemon can slow it. The library adds the wall clock's forward jumps, and takes a tenth off each lease.
Unlike Go's client it does not first ask the cell after a jump, so a step of the wall clock that is longer than the lease's remainder interrupts a leader for one round trip.

## What the protocol lacked

`Bastion-Cell: ID` also matches a cell that was restored from that one. A caller with a session could thus read from the restoration without knowing. Answers now say which cell gave them.

## What went wrong

The first run of the tests hung everywhere. The clock's instance was declared above a constant that its constructor reads, which was therefore still zero.

In torture one session of 125 took answers from a restored cell, and so was told that its files were absent. It can only have been opened by an answer with no cell's id, since a server
gave the id that it had when the request came, and none if it had none. That was inferred, and not seen in a log. The id is now added as the answer begins, and the library takes no answer from a server that has none.

One new client waited 5.5 s under `frequent_handovers`, on a machine with a load of 200. That was not traced.

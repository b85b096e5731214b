# Testing the fixes to HTTP framing, stalled masters, TLS buffers and idle locks

Independent testing of the real programs at `84422f29`, aimed at `8c928c28`, `d6d0e2b9`, `0d6c610d`, `6892530b` and `b75ee0fe`. It found no lost data and no wrong answer.

## Finds

1. **Copies of a caller's own certificate are kept and not charged.** With 23 to 25 copies in its handshake an idle connection holds 96 to 102 KiB, where 36 is promised. An honest one holds 11.5, and one with copies of another's certificate 23.
   6,000 such connections took a replica to 976 MiB. `dropUnusedCertificates` compares contents, so it keeps each copy.
2. **With syncs of over a second, a gateway that is cut off keeps its callers** for the whole `--timeout`, in five runs of five. `847fe015` let them go within about 4 s. By reading, each `backlogged` report starts the count again. Such disks are outside what P10 assumes.
3. **A chunked `PUT` over HTTP/1.1 with a wrong `Content-Length` is applied,** though docs/cli.md says that it gets 400. The whole chunked body is stored.

## What held

- **Raw HTTP:** 3,788 requests over HTTP/1.0, 1.1 and 2, in the clear and in TLS, cut into random pieces, with padding, priorities and continuations. Apart from the third find, no request with a false condition, range, encoding or length
  changed a file, and every honest one was stored. A quarter had random bytes changed; those were checked only for a crash, and caused none.
- **Honest clients:** about 19,600 rounds of gRPC write, read and watch, and 63,000 rounds of write and read by the Go client, of up to 256 KiB, with the bytes cut at random, in the clear and in TLS. None failed, and none connected again.
  So too curl in 160 combinations, of which only chunks over HTTP/1.0 were refused; Java's client; and Chromium on the status page. With Node's HTTP/2 client 1,200 trailers were reset, and 2,400 other writes on the same connections succeeded.
- **Locks across releases:** 497,000 random operations on short and long paths, checked against an exact model of generations, holders and listings. Replicas restarted 61 times as `a02c09d`, `847fe015` or this release, 11 times with an empty disk,
  and one cell was raised from version 2 to 3. No answer differed from the model, and no audit disagreed.
- **Stalls** of 7 to 8 s in the syncs of all replicas, the followers, a majority or the master, in cells of one, three and five: every request waited and succeeded. With `847fe015`, in a cell of one, 30 of 34 at the replica failed.
  A master that was isolated, stalled or not, still let its callers go within about 4 s.
- `bastion` passes `go vet` for macOS and FreeBSD. It was not run there.

## Changes to existing tests

| change | as strict? |
|---|---|
| Six HTTP tests of `cmd/bastion` have the default lease and grace | Yes, for all that they assert. No assertion, workload or deadline changed, and none waits for a session to end. They now bear a stall of about 12 s and not 3, which none set out to test. Four end within a second. The two that take under 4 s could have noticed a session that was never renewed only by chance. `TestHTTPOutlivesItsSession` keeps the short lease. |
| The known issue of HTTP/2 trailers became `TestAChangeOverHTTP2ThatWouldBeMisreadIsRefused` | Stricter. It keeps the old case, and also checks the answer and another stream. |
| `TestFootprintsCoverTheMemoryOfLocks` | Stricter. It must now pass, with three lengths of path. Its old form was run too, and passes. |
| `byPath` became `find` or `len` in four other tests of the state | Yes. They see the same locks. |
| Tests of `node`, `relay` and `cutoff`, and the table of misread changes | They only gained cases and fields. |
| `checkConnections` counts 36 KiB and not 128, from 2.5 GiB and not 6 | **No.** It covers more sizes, but asks less at each, and rests on a figure that the first find disproves. Outside Linux, where a connection can still hold 100 KiB, no test now holds a bound. |
| The tests of `--allow-escape` | Yes. The refusal and its status are still checked, and the deleted cases were of a flag that is now refused. |

## Leads that were not followed

- When every disk stalled for 8 s and the master was isolated too, the election came 3.1 s after both ended. Requests failed at the same times with `847fe015`.
- Once, with six cells on two cores, syncs of 0.9 s and one bad link, the master changed and sound gateways failed requests as cut off. It did not recur with two cells.
- Two forms of curl 7.88 were left out of those 160, and not looked into. An empty file with a hand-written `Transfer-Encoding: chunked` got 400 after a minute over HTTP/1.1, and hung with `--http2`. And `--http1.0` in TLS worked only with `--no-alpn`.
- Not tried: a master that is backlogged by a flood alone, the memory of strangers' handshakes, resumed TLS sessions, a cell of version 1, and a restored cell whose locks are blocked.

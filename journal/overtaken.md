# Interrupting an overtaken request

A successor waits for the former holder's requests to return. `fence.Handler` hurried those by setting the connection's deadlines, and relied on
the same deadlines to keep an answer from reaching the former holder. An independent review put it behind ordinary middleware. A wrapped
`ResponseWriter` or `http.TimeoutHandler` hides the connection, and a context that had already timed out never told of the successor. A handler that
gave up was then answered 200, and one that was reading from a frozen peer kept the successor out until the tests' limit of a minute.

The options were weighed on paper, and the last was built.

| option | |
|---|---|
| Require that the guard be outermost. | Nothing could check it, and authentication belongs outside the guard. |
| Read the whole body before entering, and buffer the response. | It needs a limit on size, and rules out streaming. |
| Stop waiting for the handler after a time. | It breaks the one promise that a guard makes. |
| **Run each read and write in a goroutine that the handler can leave.** | It costs a goroutine and a copy for each 32 KiB, and needs nothing of the middleware. |

`grpcfence` already did that for streams. The difference is that net/http forbids using a request after its handler has returned. So the handler
leaves the guard, which lets the successor in, and only then waits for the transfer that it left. The deadlines remain, to shorten that wait where
they work. A request also has a signal of its own for being overtaken, apart from its context.

## What the former holder is told

An overtaken request may have had its effect, so 412, which says that it never ran, would be as wrong as 200. It gets 409, and a unary gRPC call
`Aborted`. The handler's own status is not believed, because frameworks write 200 for a handler that returns without a word. A response that had
begun is broken off, so that a part of it does not pass for the whole.

## Knowing a holder

A durable guard skipped the cell's check for any sequencer that would not raise its marks, and the marks were only numbers. They now hold the latest
sequencer whole. The cell gives a number to one grant only, so another sequencer with that number is refused without asking, even by a guard that has
no cell. Earlier shared holders are remembered in memory, and are checked again after a restart. The format of the marks' file changed with this, and
a guard refuses the earlier one, which was never released.

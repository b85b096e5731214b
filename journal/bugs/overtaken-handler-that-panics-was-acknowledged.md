# An overtaken request was acknowledged if its handler panicked

## How it showed

Found by independent testing of the real programs. The guard was in front of `httputil.ReverseProxy`, which panics when it is interrupted, and behind middleware that recovers.
A former holder got 200 and half of the body, as a whole response.

## Cause

The handler's panic passed through the guard, which therefore neither looked for a successor nor broke off the response.

## Fix

Once a request has been overtaken, or its response is too long to hold, the guard recovers the handler's panic and goes on as if the handler had returned.

## Test

`TestOvertakenHandlerThatPanicsIsNotAcknowledged` and `TestPanicOfAHandlerThatIsNotOvertakenIsPassedOn`.

## Cost

Middleware does not see such a panic. Unless it is `http.ErrAbortHandler`, it goes to the server's error log with its stack.

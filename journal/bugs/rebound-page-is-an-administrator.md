# In the clear, a web page with a rebound name was an administrator

## How it showed

Found by an independent review.

A request with the headers of a page whose host name had come to resolve to loopback read and overwrote files.

## Cause

The check for other sites' pages compared `Origin` with `Host`, and any `Host` would do. To the browser a rebound page is the same site.

## Fix

In the clear, HTTP/1 is served only under names that no page from the Internet can have (`web.mayBeRebound`). Probes are exempt.
To look for a browser's headers instead would not do: over plain HTTP a browser sends neither `Origin` nor `Sec-Fetch-Site` with a read of its own site.
Somebody who controls the local network's names can still serve a page under one of the allowed ones.

## Test

`TestAReboundPageIsRefusedInTheClear` in `internal/front/web`.

## Cost

A cell that runs with `--insecure`, and is called or scraped over HTTP/1 by a public DNS name, now answers 403. Use its IP address, or TLS.

# A link that its proxy had replaced could keep a descriptor for ever

## How it showed

An independent review suspected it, and a test confirmed it: a replica never closed a link once its proxy had claimed another.

## Cause

The replica stopped sending on the old link, and left it to the proxy to close. If the proxy's machine had vanished, no packet ever showed that.

## Fix

The replica closes such a link after 1.5 s, by when a proxy that lives has closed it.

## Test

`TestAReplicaClosesALinkThatItsProxyHasReplaced` in `server/replica`.

## Cost

None.

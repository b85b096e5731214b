# Some slips in `revoked` revoked nothing

**Found by** a reading of the known limits. Each case was then reproduced in the cases that Go and Python share.

**How it showed.** A line was taken, and the certificate that it was meant for was still admitted.

| case | cause | now |
|---|---|---|
| A serial number of 24 to 48 bits, in decimal | Both bases were taken only if both readings had 13 digits in hex. | Both are taken from seven digits, in Go, Python and Java. They are then over 15 million apart, so no authority that counts has used both. |
| A misspelt issuer, and a slip in the name's case | The URI stood in for an issuer that the reader did not know, letter for letter. | Its case does not count, in Go and Python. |
| A misspelt issuer, and a slip in the URI's cell or role | It is also a right line about another cell's replica, or a client that is named after the same host. | Open. We first let the name alone count. An independent test then stopped a cell of three with two right lines about other issuers' holders. |
| A number of up to six digits, in decimal | `4099` is also a right line about 0x4099. | Open. To take both would shut out sound holders of an authority that counts from 1, and to refuse it would stop programs whose files follow the manual. |
| A misspelt issuer and a misspelt name | It is also a right line about another intermediate's holder. | Open, for [the same reasons as before](../revoked-and-lists.md#names-that-are-misspelt). |
| A client that lacks the list | It has nothing to go by. | Open. The cell would have to publish a signed list, which is a new feature. |

**Tests.** New cases of `TestASerialNumberRevokesOnlyItsIssuersCertificate`. `TestKnownIssueASlipThatLooksRightRevokesNothing` and `TestARevokedServerCannotPoseToAClientWithoutTheNewList` show what is open.

**Cost.** An authority that draws numbers of 32 bits at random has one chance in four billion, for each such line and certificate, of shutting out a sound holder.

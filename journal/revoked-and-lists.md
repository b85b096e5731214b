# Lines that must not silently do nothing

Two files take rights away or give them, and people write both by hand: `revoked`, and the lists in `/acl`.

## A serial number and its issuer

An independent test built a root and an intermediate that each count from 1000, as `openssl ca` is usually set up. To revoke the first client, 1000, revoked the intermediate, and so the whole cell.

The file has no issuer, and the old ones must go on working. `bastion certs` draws 159 random bits, so a long number keeps its meaning. A short one alone is ambiguous, and every reading has a price:

| reading of a short number alone | price |
|---|---|
| Any certificate in a chain (`1c4515cb`) | The bug. |
| **Any but roots and the authorities in our own chain; refused if `ca.crt` has several that issue** | With one intermediate for clients and one for servers, a holder that shares its number with the other intermediate needs its URI, or that side is shut out until it has one. |
| Refuse it wherever there is an intermediate | Nothing is guessed. But the commonest private authority could not start a program with a file that worked. |
| Spare an authority while running, and refuse it after a start | A restart would change who is trusted. |
| Any holder, and no authority | An upgrade silently trusts again an intermediate that was revoked. |

The last was built first, with an upgrade step and a warning. An independent test took it back: a stolen intermediate can make a replica's certificate, and nothing fails to show that it is trusted again.
The same files and the same chain can come from either intent, so one of the two must pay. A wrong refusal shows at once, names its line, and ends within two seconds of the edit, well inside a grace period.
And every file with which `1c4515cb` could start revokes what it did, since that release refused one that named its own chain.

The refusal comes when a second authority is added to `ca.crt`, and so before a rotation can give an old number to a new holder. Meanwhile a running program heeds the line for all but servers.

## Names that are misspelt

At first an issuer or a URI narrowed a number whatever it said, and a server only logged an issuer that it did not know. So a slip in either revoked nothing. Now a name spares a certificate only if the reader can check it.

| option for an issuer that the reader does not know | price |
|---|---|
| Log it | The bug. |
| Heed the number alone | Where clients and servers have an intermediate each, and both count from 1000, three right lines about clients shut out three replicas. |
| The same, but spare servers | A slip in a line about a stolen server is silent again. |
| Refuse the line | A right line stops each reader that lacks that intermediate, as after a rotation. |
| **Refuse it, unless it has the holder's URI; then either name is enough** | Two slips in one line are silent. |

A holder's name cannot be checked at all, so a URI with no issuer now counts only for its role, which can. That shuts out a second client with the same number from another intermediate, and the issuer spares it.

**Not closed.** A number alone may be that of an intermediate which the reader has never seen. One in `ca.crt` now has the line refused. For any other we looked again for a rule that neither trusts a stolen intermediate nor shuts out a sound one, and the same files and chain still come from either intent.
A running program could spare the intermediates that it has admitted, but a thief's is among those. So it fails closed, with an error that names the line.

A fingerprint would name a certificate exactly, but the holder of an ECDSA certificate can negate its signature and so change the fingerprint. A pasted certificate would too, but `tls.crt` has the intermediate in it. Both are refused.

## Spellings in `revoked`

A line's first word was taken, and the rest was a remark. So `A, B` was refused, `A B` revoked only A, bytes with spaces revoked only the first byte, and a long decimal number revoked nothing.
Now labels, `0x`, colons, dashes, bytes, quotes and invisible characters are read. A long number with no letters is taken in both bases, since the wrong reading names nothing. A short one is hex, as documented.
Long numbers in a row are all taken. A remark with anything else that looks like a number is refused, and not read: `A replaced by B` must not revoke B.
An independent test found `9, 10, 11`, `A, B` and `5 to 7` still half read. A remark of nothing but numbers and the words that join them is now refused too.

UTF-16 needed no decoder. Once NUL counts as invisible, and a byte that is not UTF-8 as a blank, its ASCII reads as it is, even when it was appended to a file in UTF-8.

With 20,000 lines, `bastion certs list` took 0.57 s of CPU at first, where `1c4515cb` took 0.05. Lines were split by a regular expression, and each number went through a big integer three times. It now takes 0.17 s. Python reads them in 0.27 s.
Go and Python were compared on 60,000 random lines, and differed on 53. Those that were looked at had a broken URI before a whole one, which is mended, or a Turkish dotted capital I beside an issuer, which Python refused and Go did not. Both now fold only ASCII.

## Lists

Each line was taken whole for a name, so `alice, bob` and `alice # ops` admitted nobody.

| option | |
|---|---|
| Read such lines from version 8 | The rise would grant rights that nobody has had, and every form not foreseen would still be silent. |
| Read them only in lists written since | Each list would need a mark, in the state and in exports. The same bytes would mean two things. |
| **Refuse a write that adds a line which no certificate could match** | Chosen. It covers every form, and the rise changes nobody's rights. |

A line that a list already has may stay. Otherwise an old mistake would block the urgent removal of another name.
The rule uses no table of Unicode, since those differ between releases of Go, and replicas must agree.
At first it also kept a cell in the clear from adding `team/a` or `José`, which the manual allowed. The state does not know whether its cell has TLS, but a writer that is `anonymous`, or has such a name itself, shows that it has none. That writer may add them.

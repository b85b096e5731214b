# A renewal that was cut short left a server unable to start

## How it showed

Found by reading the code, and then shown with a model of a power cut. After a cut in `bastion certs issue`, the directory did not load: "private key does not match public key".

## Cause

The key and the certificate are two files, which are renamed one after the other. The runbook's `send_certs` did the same.

## Fix

`bastion certs issue` writes the certificate into `tls.key` too, after the key, and that file is replaced first. If `tls.crt` does not match the key,
the certificate in `tls.key` stands in for it, provided that both name the same holder. The runbook sends `tls.crt` last.

Independent testing then found that the Python client still failed on such a directory. It now falls back in the same way (`test_credentials_load_after_a_renewal_that_was_cut_short`).
So does `examples/python/cell.py`, which had the same fault (`TestPythonExampleConnectsAfterARenewalThatWasCutShort`).

## Test

`TestCredentialsLoadWhereverARenewalIsCutShort`.

## Cost

`tls.key` has a second PEM block, which other programs pass over. Those programs still need the interrupted command to be repeated.
Credentials from another authority are protected only if they are laid out in the same way.

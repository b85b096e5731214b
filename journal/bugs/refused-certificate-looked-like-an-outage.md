# A refused certificate looked like an outage

Found by an independent test of being on call (N78). Once a running client's certificate had ended, its calls failed with "no answer from the cell", though every server had said why.

**Cause.** The dialler's reason to give up was used only while the first session was being opened.

**Fix.** In Go and Python a refusal of credentials, by either end, is added to the text of the session's errors until it is next renewed. Their kinds are as before, since a renewed certificate cures it.

**Tests.** `TestRunningClientIsToldThatItsCertificateIsRefused` and `test_a_running_client_is_told_that_its_certificate_is_refused`. They revoke, which takes the same path and needs no wait.

**Cost.** None. Java was not looked at.

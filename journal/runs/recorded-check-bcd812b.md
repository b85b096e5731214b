# The recorded check at bcd812be

Ten ordinary seeds, 160001 to 160010, ran once each and all at once. Nine passed. Seed 160008 (storm, TLS) broke R29 and R54: the cell had been shrunk from five voters to three, two of those rebooted, and it had no master for the remaining 139 s, as it waited for an operator. Seeds 120008 and 120028 showed the same at 730c5ee. No other promise was reported broken.

The longest waits that the check counted were 1.35 s (R24), 2.15 s (R26), 2.27 s (R27), 1.42 s (R30) and 2.40 s (R41).

The fix to the poller and the client changes of dd39e5dd were also read. No way was found to leave a connection unread. Two leads were not tried: the loop can spin while another goroutine holds a readable connection for one visit, and three or more hung servers might still share the patient handshake.

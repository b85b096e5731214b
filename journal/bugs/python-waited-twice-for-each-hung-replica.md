# A Python client waited twice for each hung replica that it had been given by name

## How it showed

Independent testing of the real programs found this in the Go client, and its case shows it in Python too. Thirty clients were given two followers of five by host name, and those two froze.
The slowest write took 4.5 s, against 2.5 s when they were given by number. That is within P10's 5 s, but clients with a lease of 3 s went into jeopardy.

## Cause

The cell names its members by number, so each frozen server was in the round twice. Each time it accepted the connection, and the client gave the handshake a second before it began the next attempt.

## Fix

The connector is told where each attempt has connected to. One that has reached the same server as another that is still unanswered is not waited for. It goes on, and may still win.
The slowest write now takes 2.8 s, in three runs.

## Test

`test_a_hung_server_is_waited_for_once_though_it_has_a_name_and_a_number`.

## Cost

None. The rule is not used with an application's own dialer, which may reach every server through one relay.

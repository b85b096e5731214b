# Independent testing of the third form of stalled handshakes

Commit 4e127a21 was tested for ten minutes, with its Go client beside that of 847fe015. The servers were always new. The load average was 100 to 670, and other work ran on the servers' processors, so single pairs prove little.

## Storms of 4,000 clients

Each cell gives the sessions lost and the dials, with the longest wait where none was lost. "Never" is a patched client in which no handshake gives way.

| fault, and the servers' share of a processor | 847fe015 | new | never |
|---|---|---|---|
| TLS, proxies restarted, 0.5 | 0 (45 s); 40,000 | 2,497; 67,000 | |
| the same | 0 (21 s); 18,000 | 0 (32 s); 42,000 | |
| the same | 0 (21 s); 22,000 | 0 (37 s); 52,000 | |
| the same | 0 (54 s); 83,000 | 0 (44 s); 70,000 | |
| the same | 1,009; 131,000 | 1,959; 157,000 | 2,092; 123,000 |
| 0.42 | 3,831; 67,000 | 3,992; 202,000 | 3,860; 109,000 |
| 0.35 | 2,379; 76,000 | 2,211; 65,000 | |
| 0.33 | 3,380; 104,000 | 3,961; 238,000 | 3,723; 87,000 |
| 0.5, silent for 1.5 s of every 3 | 724; 50,000 | 911; 63,000 | |
| in the clear, 0.15 | 0 (32 s); 55,000 | 0 (24 s); 37,000 | |
| TLS, all frozen for 15 s, clients at replicas, 1 | 0 (16 s); 42,000 | 0 (21 s); 51,000 | |
| the same | 0 (24 s); 53,000 | 0 (26 s); 54,000 | |

A third run of the last case was stopped unfinished for all three clients.
The new client did worse in seven of the nine TLS storms with starved servers, and dialled two to three times as often in four. It lost sessions where the old one lost none in one pair of five at a share of 0.5, and that did not repeat. This is a lead and not a find.
A possible cause, from reading only, is that a starved server is silent too: a client that always leaves after a second may never see the sign of a crowd.

## Hung replicas after an outage

In eight pairs, the new client lost 6 of 400 sessions and the old one 123. All six followed a hang-up in a handshake, or an address that always hangs up. When frozen replicas are killed and restarted beside two that stay hung, the reset seems to be taken for a crowd: one or two sessions were lost in each of three runs, and Dials waited up to 17 s. With the replicas thawed and no such address, none was lost in three runs.

The third form is better than its bug, on this evidence, but it is not shown to be free in a storm.

## KeepAlives at a gateway

The backlog case kept its grace period in all eight variants (48.4 to 48.9 s). Six concurrent callers for each of 29 sessions had 1,123 KeepAlives granted and cancelled 556, through five pauses of a gateway, two of the master and one kill. No rival got a lock before a call's start plus its lease. The least margin was 0.51 s, but at least half of the sessions had about 90 s of margin, so that check is thin.

## Not tried

The fix for a pause that hid a move was read but not run. The storms were not run on a quiet machine, nor with Python clients.

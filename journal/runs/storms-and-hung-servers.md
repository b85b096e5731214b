# Go clients in storms of reconnections, and beside hung servers

These are all the runs behind the last form of [the fix for hung servers](../bugs/hung-servers-outlasted-sessions-after-an-outage.md). They used the real programs, and the servers were those of `bcd812be`.

| client | how it differs from `bcd812be` |
|---|---|
| never | No handshake gives way. |
| 2 s | A handshake gives way after two seconds of silence, and not one. |
| sticky | A sign of a crowd counts for an hour. |
| late | No handshake gives way until the time allowed has grown to 8 s. |
| resets | A reset from a server that has not spoken is no sign of a crowd. |
| final | Late, 2 s and resets together. This is what was kept. |

## Storms

The clients used TLS, at a cell of three replicas and two proxies. All five servers shared one processor, and after the fault they ran for only a share of each 100 ms.
The runs of a row were made at the same time, each with its own processor for the servers, and the clients shared four more. The clients changed places from row to row.
Other processors of the machine were busy (load averages of 55 to 180), and the runs were chosen to be near collapse, so **a single row proves little**.

Each cell gives the sessions lost in bold, or else the longest wait, and then the dials in thousands.

### Both proxies are killed and restarted under 4,000 clients

| share | 847fe015 | bcd812be | never | 2 s | sticky | late | final |
|---|---|---|---|---|---|---|---|
| 0.5 | 28.1 s; 73 | 28.1 s; 79 | 27.7 s; 76 | 29.6 s; 72 |  |  |  |
| 0.35 | 42.3 s; 73 | **1,277**; 119 | 39.8 s; 69 | 39.7 s; 68 |  |  |  |
| 0.35 | 42.6 s; 67 | 46.6 s; 86 and 48.2 s; 83 |  |  | 54.3 s; 108 |  |  |
| 0.3 | 51.9 s; 78 | **1,825**; 138 |  | 53.7 s; 77 | **1,239**; 123 |  |  |
| 0.3 | **2,665**; 118 | **709**; 105 |  | **3,506**; 135 |  | **1,262**; 113 |  |
| 0.35 | 52.2 s; 77 | **1,022**; 105 |  | **466**; 88 |  | **1,267**; 109 |  |
| 0.35 | **407**; 94 | **661**; 108 |  | **93**; 95 |  | **1,850**; 121 |  |
| 0.35 | **802**; 127 | **525**; 120 |  | **886**; 102 |  | **490**; 109 |  |
| 0.35 | 49.0 s; 84 | 45.8 s; 72 |  | 54.1 s; 97 |  | **153**; 84 |  |
| 0.35 | **707**; 113 |  | 47.6 s; 84 |  |  | **298**; 90 and **663**; 121 |  |
| 0.37 | 40.4 s; 69 | 42.9 s; 80 |  |  |  |  | 40.9 s; 70 and 42.1 s; 75 |
| 0.37 | 36.2 s; 58 | 42.2 s; 84 |  |  |  |  | 34.6 s; 64 and 38.3 s; 72 |
| 0.37 | 46.1 s; 81 and 42.5 s; 72 | 45.5 s; 90 |  |  |  |  | 47.8 s; 81 |
| 0.33 | **587**; 90 | **193**; 106 |  |  |  |  | **1,323**; 99 and 53.4 s; 91 |
| 0.33 | **1,507**; 106 | **3,080**; 155 |  |  |  |  | **1,538**; 115 and **2,395**; 117 |
| 0.35 | **79**; 107 |  | 52.4 s; 89 |  |  |  | 52.0 s; 85 and 49.6 s; 87 |

Counters in the client showed why `bcd812be` did worse. In three runs 15,000 to 27,000 handshakes gave way, nearly all at clients that had yet to see any sign of a crowd: the servers were silent for seconds.
In two runs of "late", 41 and 59 gave way, and in two of "final", 12 and 2. So here these act almost exactly as a client that never gives way, and we take their losses, like those of `847fe015`, for the scatter near collapse.

### All servers are frozen, and then starved

Here the time allowed has grown in full before the storm begins. In the first two rows the clients' processors were full too.

| clients | share | frozen for | proxies | 847fe015 | bcd812be | late | late, 2 s | final |
|---|---|---|---|---|---|---|---|---|
| 4,000 | 1 | 32 s | thawed | **2,033**; 68 | **3,428**; 66 | **1,630**; 74 | **2,489**; 60 |  |
| 4,000 | 0.6 | 32 s | thawed | **2,938**; 59 | **2,883**; 73 | **2,777**; 68 | **3,020**; 78 |  |
| 2,000 | 0.5 | 32 s | thawed | 14.0 s; 8 | 17.9 s; 15 | 16.8 s; 18 | 14.8 s; 10 |  |
| 2,000 | 0.5 | 32 s | thawed | 13.3 s; 6 | 15.5 s; 15 | 14.7 s; 14 | 12.6 s; 8 |  |
| 2,500 | 0.5 | 32 s | thawed | 15.3 s; 15 | 16.9 s; 23 | 15.9 s; 14 | 15.3 s; 13 |  |
| 2,000 | 0.5 | 38 s | thawed | 12.2 s; 6 | 15.6 s; 18 | 15.1 s; 15 | 12.5 s; 10 |  |
| 2,000 | 0.5 | 41 s | thawed | 10.7 s; 6 | **46**; 15 | 13.1 s; 12 | 11.7 s; 9 |  |
| 2,000 | 0.5 | 41 s | thawed | 12.8 s; 7 | **30**; 13 | 12.9 s; 12 | 12.1 s; 9 |  |
| 2,000 | 0.5 | 38 s | restarted | 13.2 s; 9 | 14.8 s; 14 |  | 13.6 s; 12 | 14.0 s; 12 |
| 2,000 | 0.5 | 41 s | restarted | 12.1 s; 9 | 11.9 s; 11 |  | 12.7 s; 11 | 12.2 s; 11 |
| 2,500 | 0.5 | 32 s | restarted | 13.5 s; 18 | 17.2 s; 22 |  | 16.4 s; 16 | 14.0 s; 12 |
| 2,000 | 0.5 | 41 s | thawed | 13.9 s; 9 and 13.4 s; 9 |  |  |  | **6**; 13 and **13**; 10 |

## Hung servers

All five replicas were frozen for the time given, and two stayed so. Each client had 60 sessions, and began 60 Dials in the outage. The clients of a row used one cell.
Each cell gives the sessions lost in bold, or else the longest wait after the return. A fleet's clients keep in step, so the result depends much on the moment of the return.

### The other three are thawed

| case | 847fe015 | bcd812be | 2 s | late | late, 2 s | resets |
|---|---|---|---|---|---|---|
| 15 s | 11.6 s | 2.2 s | 3.5 s | 11.5 s | 11.7 s | 2.2 s |
| 25 s | 16.3 s | 2.6 s | 3.1 s | 3.1 s | 4.0 s | 2.2 s |
| 44 s | 6.8 s | 4.0 s | 6.5 s | 4.7 s | 5.6 s | 3.9 s |
| 44 s | **4** | 4.1 s | 6.4 s | 4.8 s | 4.3 s | 3.8 s |
| 44 s | **2** | 4.0 s | 6.5 s | 4.7 s | 4.4 s | 3.8 s |
| 50 s | 2.2 s | 2.8 s | 2.1 s | 2.6 s | 2.6 s | 2.5 s |
| 50 s | 2.7 s | 2.9 s | 3.0 s | 3.1 s | 3.5 s | 3.1 s |
| 50 s | 2.3 s | 2.9 s | 2.8 s | 3.1 s | 3.6 s | 2.5 s |
| 40 s | 16.3 s | 2.5 s |  |  | 2.2 s |  |
| 41 s | **2** | 3.1 s |  |  | 4.3 s |  |
| 42 s | **3** | 3.0 s |  |  | 4.2 s |  |
| 43 s | **8** | 2.9 s |  |  | 3.8 s |  |
| 44 s | **8** | 2.0 s |  |  | 2.8 s |  |
| 45 s | **8** | 2.3 s |  |  | 3.3 s |  |
| 46 s | **9** | 2.3 s |  |  | 3.3 s |  |
| 47 s | **5** | 3.3 s |  |  | 2.4 s |  |
| 48 s | **7** | 3.3 s |  |  | 2.5 s |  |
| 49 s | **10** | 2.8 s |  |  | 4.2 s |  |
| 50 s | **23** | 9.3 s |  |  | 4.3 s |  |
| 51 s | **30** | 2.5 s |  |  | 4.0 s |  |
| 52 s | **23** | 2.3 s |  |  | 3.0 s |  |
| 44 s, TLS, round trip of 0.45 s | **5** | 9.1 s |  |  | 9.1 s |  |
| 40 s, and six proxies stay hung | **7** | 7.0 s |  |  | 4.2 s |  |
| 44 s, and six proxies stay hung | **26** | 4.5 s |  |  | **1** |  |
| 48 s, and six proxies stay hung | **23** | 7.2 s |  |  | **3** |  |

### The other three are killed and restarted

| case | 847fe015 | bcd812be | 2 s | late | late, 2 s | resets | final |
|---|---|---|---|---|---|---|---|
| 44 s | 9.1 s | 9.9 s | 8.4 s | 9.8 s | 9.2 s | 3.0 s |  |
| 44 s | 9.1 s | 8.6 s | 9.5 s | 9.9 s | 9.2 s | 3.0 s |  |
| 44 s | 8.0 s | 10.0 s | 8.5 s | 9.9 s | 8.4 s | 3.5 s |  |
| 42 s | **19** | **5** |  |  | **6** |  |  |
| 44 s | **20** | **5** |  |  | **17** |  |  |
| 46 s | **20** | **18** |  |  | **4** |  |  |
| 48 s | **27** | **18** |  |  | **12** |  |  |
| 42 s | **16** | **8** |  |  | **10** |  | 5.9 s |
| 44 s | **21** | **5** |  |  | **8** |  | 5.7 s |
| 46 s | **19** | **13** |  |  | **5** |  | 5.3 s |
| 48 s | **31** | **20** |  |  | **13** |  | 4.5 s |
| 50 s | **41** | **5** |  |  | **17** |  | 5.4 s |
| 46 s, TLS | **27** | **10** |  |  | **6** |  | 5.9 s |

## New clients at slow servers, with two of five hung

The two fixes of `dd39e5dd` had been shown only by unit tests. These are the [cases that first showed their bugs](testing-the-vote-by-name.md), with the seconds that `bastion get` took. `041e0056` is from before both fixes.

| case | runs | 847fe015 | 041e0056 | bcd812be | late, 2 s |
|---|---|---|---|---|---|
| one name, greetings of 3 s, the order that first showed it (the last column is of "final") | 10 | | 31.3 to 31.5 | 18.1 | 15.0 |
| the same, in all five orders | 20 | 10.8 to 19.3 | 16.3 to 31.4 | 16.3 to 28.4 | 15.0 to 23.4 |
| one name, greetings of 2 s | 10 | 7.5 to 13.2 | 10.9 to 19.3 | 10.9 to 15.1 | 10.4 to 16.1 |
| five addresses, greetings of 1.2 s | 80 | 5.2 to 9.0 | 7.1 to 9.8, but 30 in six | 7.1 to 13.2 | 7.1 to 10.9 |

Both bugs showed in the control, and neither with the fixes. These starts are still slower than with `847fe015`, which collected no votes. That is a known issue.

## Not tried

Storms in the clear, storms of Python clients, a storm beside hung servers, and any storm of more than 4,000 clients.

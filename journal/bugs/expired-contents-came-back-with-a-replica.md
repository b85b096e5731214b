# Expired contents came back with a replica

**Found by** an independent test of the history.

**How it showed.** Contents that had gone for their age were given again once a replica had returned and caught up from the log, for a whole `--history-age` more.

**Cause.** A block was dated by when it was recorded.

**Fix.** It is dated by its events, and a file ends before an event whose time is far from its first. Files still expire in order, so a master whose clock is behind cannot have earlier events dropped. A file with no events holds up none that follows.

**Test.** `TestAReplicaThatCatchesUpKeepsNothingBeyondItsAge`.

**Cost.** Events' age now goes by the masters' clocks. A replica that catches up has expired events on its disk until its keeper's next turn, which it begins at once.

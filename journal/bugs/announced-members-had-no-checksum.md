# Announced members had no checksum

**Found by** a review of [the checksum for members](flipped-bit-in-the-members-is-stored-everywhere.md).

**How it showed.** A test altered an address in a master's memory between the announcement of a change and its proposal, and every replica stored it.

**Cause.** The announced members are a copy of those in the position, and only the position had a checksum. That also left out the name of the member that a newcomer replaces.

**Fix.** The change has a checksum of its own. A master withdraws one that fails it, and logs a warning. The operator's command asks again by itself.

**Tests.** `TestAlteredAnnouncementIsWithdrawn` and `TestSealCoversEveryField`.

**Cost.** One small hash at each tick while a change is announced.

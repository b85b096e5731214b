# An agent in a user namespace admitted every user

**Found by** an independent test of the agent, on release 0.8.

**How it showed.** An agent that ran as `nobody` in a user namespace gave a stranger its principal's secret. One of another user advised `--allow 65534`, which did the same.

**Cause.** There the kernel gives every user that is not mapped as the overflow id, and the agent took that for a user.

**Fix.** The agent reads its `uid_map`. Unless that maps every user, the overflow id admits nobody, and an `--allow` of it, or of a user that is not mapped, stops the start.

**Cost.** An agent that is itself `nobody` in such a namespace cannot admit its own user.

**Test.** `TestUserThatANamespaceDoesNotMapIsNobodyInParticular`.

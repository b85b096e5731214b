# An import emptied a team's own list

**Found by** an independent test of the operator's tools.

**How it showed.** A member imported a version of the team's list without herself. The import stopped, and left the list empty, which only an administrator could mend.

**Cause.** A list loses its members before any other step, and gains them last. The importer lost her right with the first of those writes.

**Fix.** The importer stays in a list until its last write, and lists that drop her go last. A plan that would still need one of them afterwards is refused before it begins.

**Test.** `TestATenantImportsAListThatDropsIt` and `TestAnImportThatWouldShutOutItsTenantHalfwayIsRefused`.

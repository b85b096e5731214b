# A tenant's `acl set --recursive` could not finish

**Found by** an independent test of the operator's tools.

**How it showed.** Under a quota of 100 writes a second it stopped after 140 to 280 nodes of 500, at every try. The rest stayed open.

**Cause.** It took the quota's refusal as final.

**Fix.** It waits, as `import` does, and by the same function.

**Test.** `cmd/bastion/testdata/acl-quota.txt`.

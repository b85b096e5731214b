# Fixes that are not yet in the product

None has passed CI or had an independent test. Apply one with `git am -3`, finish it, and delete its file.

| patch | what it has | what is known to be left |
|---|---|---|
